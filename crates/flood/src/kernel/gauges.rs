//! Reading a block's gauges. A reading is interpolated between two steps, so its time never shortens one.

use ledgerline::grid::Block;

use super::{DEPTH, Work};
use crate::Model;

/// The depths at a block's gauges before a task's first step, and after each.
#[derive(Clone)]
pub struct Traces<'a> {
    work: &'a Work<'a>,
    /// Gauge by gauge. A depth changes evenly between the steps that update it.
    depths: Vec<Vec<f32>>,
}

impl<'a> Traces<'a> {
    /// Starts them from the water before the task.
    pub fn new(work: &'a Work<'a>, water: &[f32]) -> Self {
        let mut traces = Self::empty(work);
        traces.copy(water, 0);
        traces
    }

    /// With no depths yet.
    pub fn empty(work: &'a Work<'a>) -> Self {
        Self { work, depths: vec![Vec::new(); work.boundary.gauges.all().count()] }
    }

    /// Notes a gauge's depth once some of the task's steps have been taken.
    pub fn note(&mut self, place: usize, taken: usize, depth: f32) {
        let depths = &mut self.depths[place];
        depths.truncate(taken);
        let (last, skipped) = (depths.last().copied().unwrap_or(depth), taken - depths.len());
        depths.extend((1..=skipped).map(|step| last + (depth - last) * (step as f32 / (skipped + 1) as f32)));
        depths.push(depth);
    }

    /// Takes another's traces of the gauges from a row of the tile on.
    pub fn take_from(&mut self, first_row: usize, mut other: Self) {
        for (_, gauge) in self.work.boundary.gauges.all().filter(|(row, _)| *row >= first_row) {
            self.depths[gauge.place] = std::mem::take(&mut other.depths[gauge.place]);
        }
    }

    /// Ends them with the water after the task, and [writes](Self::write) them. Of a watched cell, it keeps the batch's peak.
    pub fn finish(mut self, model: &Model, water: &[f32], readings: &mut [f32]) {
        self.copy(water, self.work.steps.len());
        let watched = self.work.boundary.watched;
        let (readings, peaks) = readings.split_at_mut(readings.len() - watched);
        for (peak, depths) in peaks.iter_mut().zip(self.depths.split_off(self.depths.len() - watched)) {
            *peak = depths.into_iter().fold(if self.work.steps.start == 0 { 0.0 } else { *peak }, f32::max);
        }
        self.write(model, readings);
    }

    /// Writes the readings that fall within the task's steps. `readings` has all the times of one gauge after another.
    pub fn write(self, model: &Model, readings: &mut [f32]) {
        let (Work { batch, steps, .. }, times_s) = (self.work, &model.gauge_times_s);
        for (taken, step) in steps.clone().enumerate() {
            let (start_s, end_s) = (batch.time_s(step), batch.time_s(step + 1));
            for time in
                times_s.partition_point(|&time_s| time_s < start_s)..times_s.partition_point(|&time_s| time_s <= end_s)
            {
                let late = (times_s[time] - start_s) / (end_s - start_s);
                for (depths, readings) in self.depths.iter().zip(readings.chunks_mut(times_s.len())) {
                    readings[time] =
                        ((1.0 - late) * f64::from(depths[taken]) + late * f64::from(depths[taken + 1])) as f32;
                }
            }
        }
    }

    fn copy(&mut self, water: &[f32], taken: usize) {
        let block: &Block = &self.work.block;
        for (row, gauge) in self.work.boundary.gauges.all() {
            self.note(gauge.place, taken, water[row * block.pitch() + DEPTH * block.stride + gauge.col]);
        }
    }
}
