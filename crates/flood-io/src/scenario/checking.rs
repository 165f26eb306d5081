//! Who checks a scenario's cells before its first step: the command if they are few, and else the run's nodes.

use ledgerline::Flow;
use ledgerline_files::in_parallel;

use super::{Requirement, Scenario};
use crate::raster::{Check, read_all};
use crate::{Cell, Error, Field, Job, Margins, Result, gather};

/// One core decodes so many values in about a third of a second.
const FEW_VALUES: usize = 1 << 24;
/// In a smaller terrain, one task reads all the nodata in under a second.
const MARGINS_FROM_CELLS: usize = 1 << 27;
/// A wet cell's ground, depth, two velocities and greatest depth alone take more.
const LEAST_BYTES_A_CELL: u64 = 20;
/// The share of a terrain that is land is judged by so many cells along each side.
const SAMPLES: usize = 16;

impl Scenario {
    /// The bytes that its cells need at least, if that is more than `room`. It is known only for even rain, which wets them all.
    pub fn bytes_beyond(&self, room: u64) -> Result<Option<u64>> {
        let grid = self.terrain.grid();
        let all = LEAST_BYTES_A_CELL.saturating_mul(grid.window().cells() as u64);
        let rains = |flood: &Scenario| {
            flood
                .rain
                .iter()
                .any(|it| it.from_s < flood.duration_s && matches!(it.m_s, Field::Uniform(m_s) if m_s > 0.0))
        };
        if all <= room || !self.floods().any(|(_, flood)| rains(flood)) {
            return Ok(None);
        }
        let (mut land, place) = (0, |at: usize, count: usize| (2 * at + 1) * count / (2 * SAMPLES));
        for at in 0..SAMPLES * SAMPLES {
            let cell = Cell { row: place(at / SAMPLES, grid.rows), col: place(at % SAMPLES, grid.cols) };
            land += u64::from(!self.terrain.at(cell)?.is_nan());
        }
        Ok(Some(all / (SAMPLES * SAMPLES) as u64 * land).filter(|bytes| *bytes > room))
    }

    /// Refuses what is wrong with it or its members, as far as that is quick. That includes every cell of its rasters, if
    /// they have up to 16 million. For the command to call once.
    pub fn check(&self) -> Result<()> {
        let reads_all = self.is_small();
        self.each_flood(|flood| {
            for Requirement { is_met, error } in flood.layer_requirements.iter().chain(&flood.requirements) {
                if !is_met()? {
                    return Err(error.clone());
                }
            }
            if reads_all {
                flood.read_here()?;
            }
            let inflows = flood.inflows.iter().map(|inflow| inflow.cells[0].0);
            inflows.chain(flood.gauges.iter().map(|it| it.cell)).try_for_each(|cell| flood.terrain.at(cell).map(drop))
        })
    }

    /// Reads the cells that [`Scenario::check`] leaves out, on all cores of this machine.
    pub fn check_the_rest(&self) -> Result<()> {
        if self.is_small() { Ok(()) } else { self.each_flood(Scenario::read_here) }
    }

    /// The same in tasks, which a run's nodes share. It also finds the [`Margins`] of a large terrain.
    ///
    /// Under rain, each block's node reads its terrain, roughness and soil before the first step anyway, so those are left to it unless they need a survey.
    /// But a later member's blocks are read only when its turn comes.
    pub fn check_in(&mut self, flow: &mut Flow) -> ledgerline::Result<()> {
        if !self.is_small() {
            let mut rounds = 0;
            for (place, (name, flood)) in self.floods().enumerate() {
                let is_left = |it: &Check| {
                    place == 0
                        && it.is_ground
                        && it.survey.is_none()
                        && flood.has_rain()
                        && it.raster.grid() == flood.terrain.grid()
                };
                let run = |jobs| {
                    rounds += 1;
                    gather(flow, ("check cells", 0), &format!("check {rounds}"), of_member(name, jobs))
                };
                read_all(&Vec::from_iter(flood.checks.iter().filter(|it| !is_left(it))), &flood.terrain, run)?;
            }
        }
        if self.terrain.grid().window().cells() >= MARGINS_FROM_CELLS {
            let margins = Margins::find(flow, &self.terrain)?;
            self.members.iter_mut().for_each(|member| member.scenario.terrain.margins = margins.clone());
            self.terrain.margins = margins;
        }
        Ok(())
    }

    /// Its members with their names, or else itself.
    fn floods(&self) -> impl Iterator<Item = (Option<&str>, &Scenario)> {
        let members = self.members.iter().map(|member| (Some(&*member.name), &member.scenario));
        members.chain(self.members.is_empty().then_some((None, self)))
    }

    fn each_flood(&self, check: impl Fn(&Scenario) -> Result<()>) -> Result<()> {
        self.floods()
            .try_for_each(|(name, flood)| check(flood).map_err(|error| name.into_iter().fold(error, Error::in_member)))
    }

    fn is_small(&self) -> bool {
        let values: usize = self.floods().flat_map(|(_, flood)| flood.checks.iter().map(Check::values)).sum();
        values.max(self.terrain.grid().window().cells()) <= FEW_VALUES
    }

    fn read_here(&self) -> Result<()> {
        let run = |jobs: Vec<_>| Ok(in_parallel(&jobs, Job::run)?.concat());
        read_all(&Vec::from_iter(&*self.checks), &self.terrain, run).map_err(Error::of_job)
    }
}

/// Has the jobs' errors name their member.
fn of_member(name: Option<&str>, jobs: Vec<Job<u8>>) -> Vec<Job<u8>> {
    let Some(name) = name else { return jobs };
    let named = |job: Job<u8>| {
        let name = name.to_owned();
        Job::new(job.count, move || Ok(job.run().map_err(|error| Error::of_job(error).in_member(&name))?))
    };
    jobs.into_iter().map(named).collect()
}
