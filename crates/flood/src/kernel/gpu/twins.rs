//! What the files of formulas mention besides lanes. Each `f32` in their constants [names](ledgerline_gpu::ptx::Float::named) a register.

use super::{calm, lanes};

/// As many of [the CPU's](crate::kernel::Constants) as the formulas read.
pub struct Constants {
    pub drag: [f32; 4],
    pub cell_m: f32,
    pub spread: f32,
    pub least_carrying: f32,
    pub most_drawn: f32,
    pub weir: f32,
    pub n2: f32,
    pub stopping: f32,
    pub soak: f32,
    pub calm: calm::Calm,
    pub ever_rains: bool,
}

pub mod vector {
    use fearless_simd::Simd;

    use super::lanes::Lanes;
    pub use crate::kernel::vector::{CELLS, SIDE};

    /// A thread has one cell, whose register the first of these names.
    #[repr(C)]
    #[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
    pub struct Cells(pub [f32; CELLS]);

    impl Cells {
        pub fn get<S: Simd>(&self, simd: S, _: usize) -> Lanes<S> {
            Lanes::splat(simd, self.0[0])
        }
    }
}

pub mod sheet {
    pub use crate::kernel::sheet::{Field, patches, place};

    pub struct Patch(super::vector::Cells);

    impl std::ops::Index<Field> for Patch {
        type Output = super::vector::Cells;

        fn index(&self, _: Field) -> &Self::Output {
            &self.0
        }
    }
}

pub mod slabs {
    pub type Rowed<S> = super::lanes::Lanes<S, { super::vector::SIDE }>;
}
