//! A device has to give the CPU's bits for each kind of arithmetic before it is used.

use bytemuck::{bytes_of, cast_slice};

use crate::ptx::{Float, Long, Source, THREADS, Word};
use crate::{Device, Error, Launch, Real, Result};

const CASES: usize = 4096;
const NAMES: [&str; 12] =
    ["+", "-", "*", "/", "sqrt", "a * b + c", "cbrt", "a comparison", "fma", "a cast", "f64", "a whole number"];

/// The operations that [`Real`] has. A compiler that fused the sixth would fail.
fn shared<T: Real>([a, b, c]: [T; 3]) -> [T; 8] {
    let root = a.abs().max(T::of(f32::MIN_POSITIVE)).min(T::of(f32::MAX)).cbrt();
    [a + b, a - b, a * b, a / b, a.abs().sqrt(), a * b + c, root, T::pick(a.over(b), c.copysign(a), -c)]
}

fn on_the_cpu(three @ [a, b, c]: [f32; 3]) -> Vec<f32> {
    let double = (f64::from(a) * f64::from(b) - f64::from(c)) / f64::from(b);
    [&shared(three)[..], &[a.mul_add(b, c), a as i32 as f32, double as f32, a.to_bits() as i32 as f32]].concat()
}

fn kernel() {
    let [a, b, c, _] = Long::argument(0).at(Word::thread(), 4).read().map(Word::float);
    let double = (a.widen() * b.widen() - c.widen()) / b.widen();
    let more: [Float; 4] = [a.mul_add(b, c), a.truncate().to_float(), double.narrow(), a.bits().to_float()];
    let results = Long::argument(8).at(Word::thread(), NAMES.len() as u32);
    shared([a, b, c]).into_iter().chain(more).zip(0..).for_each(|(value, at)| results.on(at).store([value.bits()]));
}

/// Numbers of all sizes, and of like sizes, with zeros, denormals and infinities.
fn cases() -> Vec<[f32; 4]> {
    const ODD: [f32; 8] = [0.0, -0.0, 1e-45, -3e-39, f32::MIN_POSITIVE, 1.0, f32::MAX, f32::INFINITY];
    let number = |at: usize| {
        let mixed = (at as u64 + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let bits = ((mixed ^ mixed >> 29).wrapping_mul(0xBF58_476D_1CE4_E5B9) >> 32) as u32;
        match at / 4 % 4 {
            0 => ODD[bits as usize % ODD.len()],
            1 => f32::from_bits(bits & !(1 << 23)),
            _ => f32::from_bits(bits & 0x83ff_ffff | 0x3c00_0000),
        }
    };
    (0..CASES).map(|case| std::array::from_fn(|at| number(4 * case + at))).collect()
}

pub fn run(device: &Device) -> Result<()> {
    let (cases, bytes, mut source) = (cases(), 4 * CASES * NAMES.len(), Source::default());
    source.add::<[u64; 2]>("self_test", 1, kernel);
    let mut queue = device.queue(&source)?;
    let arrays = [queue.allocate(size_of_val(&cases[..]))?, queue.allocate(bytes)?];
    queue.upload(arrays[0], cast_slice(&cases))?;
    queue.launch(&Launch { kernel: 0, groups: [CASES as u32 / THREADS, 1], arguments: bytes_of(&arrays).into() })?;
    queue.fetch(0, arrays[1], bytes)?;
    for (&[a, b, c, _], results) in cases.iter().zip(cast_slice::<_, f32>(queue.slot(0, bytes)?).chunks(NAMES.len())) {
        for ((right, got), name) in on_the_cpu([a, b, c]).into_iter().zip(results).zip(NAMES) {
            if right.to_bits() != got.to_bits() && !(right.is_nan() && got.is_nan()) {
                let why =
                    format!("it failed its self-test: {name} of {a:e}, {b:e} and {c:e} gave {got:e} for {right:e}");
                return Err(Error::Failed(why));
            }
        }
    }
    Ok(())
}
