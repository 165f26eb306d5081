//! Runs the very text that the driver gets, a warp at a time, so that a machine without a GPU can test it.
//!
//! NaNs come out as a GPU's, fresh memory holds nonsense, accesses are checked for their bounds and alignment, warps take
//! their turns in a scrambled order, and an instruction whose bits are not known is refused.

use std::array::from_fn;
use std::collections::HashMap;
use std::sync::Arc;

use crate::ptx::{Source, THREADS};
use crate::{Backend, Error, Launch, Result, SLOTS};

type Warp = [u64; 32];
/// The registers that come before the kernel's own.
const SPECIAL: [&str; 5] = ["%tid.x", "%ctaid.x", "%ctaid.y", "%nctaid.x", "%nctaid.y"];
const WORD: u64 = u32::MAX as u64;
/// An address has the number of its allocation above so many bits.
const PLACE_BITS: u32 = 40;
const NONSENSE: u8 = 0xa5;

enum Code {
    Pure(fn(&Warp, &Warp, &Warp) -> Warp),
    /// Its last operand has the lanes that take part.
    Together(fn(&Warp, &Warp) -> Warp),
    /// Each has the bytes of an item.
    Argument(usize),
    Load(usize),
    Store(usize),
    Atomic(usize, fn(u64, u64) -> u64),
    Branch,
    Return,
}

struct Line {
    guard: Option<usize>,
    code: Code,
    /// Registers, without any address. Numbers have registers too.
    operands: Vec<usize>,
    address: (usize, i64),
}

pub struct Kernel {
    lines: Vec<Line>,
    registers: Vec<Warp>,
}

fn f(bits: u64) -> f32 {
    f32::from_bits(bits as u32)
}

fn d(bits: u64) -> f64 {
    f64::from_bits(bits)
}

fn rounded(value: f32) -> u64 {
    if value.is_nan() { 0x7fff_ffff } else { value.to_bits().into() }
}

fn code(name: &str) -> Code {
    macro_rules! pure {
        (|$a:pat_param, $b:pat_param, $c:pat_param| $value:expr) => {
            Code::Pure(|a, b, c| {
                from_fn(|lane| {
                    let ($a, $b, $c) = (a[lane], b[lane], c[lane]);
                    u64::from($value)
                })
            })
        };
    }
    match name {
        "mov.b32" | "mov.u32" | "mov.pred" | "mov.b64" => pure!(|a, _, _| a),
        "add.rn.f32" => pure!(|a, b, _| rounded(f(a) + f(b))),
        "sub.rn.f32" => pure!(|a, b, _| rounded(f(a) - f(b))),
        "mul.rn.f32" => pure!(|a, b, _| rounded(f(a) * f(b))),
        "div.rn.f32" => pure!(|a, b, _| rounded(f(a) / f(b))),
        "fma.rn.f32" => pure!(|a, b, c| rounded(f(a).mul_add(f(b), f(c)))),
        "sqrt.rn.f32" => pure!(|a, _, _| rounded(f(a).sqrt())),
        "abs.f32" => pure!(|a, _, _| rounded(f(a).abs())),
        "neg.f32" => pure!(|a, _, _| rounded(-f(a))),
        "min.f32" => pure!(|a, b, _| if f(a) == f(b) { a | b } else { rounded(f(a).min(f(b))) }),
        "max.f32" => pure!(|a, b, _| if f(a) == f(b) { a & b } else { rounded(f(a).max(f(b))) }),
        "copysign.f32" => pure!(|a, b, _| f(b).copysign(f(a)).to_bits()),
        "add.rn.f64" => pure!(|a, b, _| (d(a) + d(b)).to_bits()),
        "sub.rn.f64" => pure!(|a, b, _| (d(a) - d(b)).to_bits()),
        "mul.rn.f64" => pure!(|a, b, _| (d(a) * d(b)).to_bits()),
        "div.rn.f64" => pure!(|a, b, _| (d(a) / d(b)).to_bits()),
        "cvt.f64.f32" => pure!(|a, _, _| f64::from(f(a)).to_bits()),
        "cvt.rn.f32.f64" => pure!(|a, _, _| rounded(d(a) as f32)),
        "cvt.rmi.s32.f32" => pure!(|a, _, _| f(a).floor() as i32 as u32),
        "cvt.rzi.s32.f32" => pure!(|a, _, _| f(a) as i32 as u32),
        "cvt.rn.f32.s32" => pure!(|a, _, _| rounded(a as i32 as f32)),
        "setp.gt.f32" => pure!(|a, b, _| f(a) > f(b)),
        "setp.ge.f32" => pure!(|a, b, _| f(a) >= f(b)),
        "setp.lt.f32" => pure!(|a, b, _| f(a) < f(b)),
        "setp.le.f32" => pure!(|a, b, _| f(a) <= f(b)),
        "setp.eq.f32" => pure!(|a, b, _| f(a) == f(b)),
        "setp.eq.u32" => pure!(|a, b, _| a == b),
        "setp.ne.u32" | "setp.ne.u64" => pure!(|a, b, _| a != b),
        "setp.lt.u32" => pure!(|a, b, _| a < b),
        "setp.le.u32" => pure!(|a, b, _| a <= b),
        "max.u32" => pure!(|a, b, _| a.max(b)),
        "min.u32" => pure!(|a, b, _| a.min(b)),
        "max.s32" => pure!(|a, b, _| (a as i32).max(b as i32) as u32),
        "min.s32" => pure!(|a, b, _| (a as i32).min(b as i32) as u32),
        "add.u32" => pure!(|a, b, _| a.wrapping_add(b) & WORD),
        "sub.u32" => pure!(|a, b, _| a.wrapping_sub(b) & WORD),
        "mul.lo.u32" => pure!(|a, b, _| a.wrapping_mul(b) & WORD),
        "div.u32" => pure!(|a, b, _| (a as u32).checked_div(b as u32).unwrap_or(u32::MAX)),
        "add.u64" => pure!(|a, b, _| a.wrapping_add(b)),
        "sub.u64" => pure!(|a, b, _| a.wrapping_sub(b)),
        "and.b32" | "and.pred" => pure!(|a, b, _| a & b),
        "or.b32" | "or.pred" => pure!(|a, b, _| a | b),
        "xor.b32" => pure!(|a, b, _| a ^ b),
        "not.pred" => pure!(|a, _, _| a == 0),
        "shl.b32" => pure!(|a, b, _| (a as u32).unbounded_shl(b as u32)),
        "shr.u32" => pure!(|a, b, _| (a as u32).unbounded_shr(b as u32)),
        "shr.s32" => pure!(|a, b, _| (a as i32).unbounded_shr(b as u32) as u32),
        "shf.r.wrap.b32" => pure!(|a, b, c| ((b << 32 | a) >> (c % 32)) & WORD),
        "popc.b32" => pure!(|a, _, _| (a as u32).count_ones()),
        "selp.b32" => pure!(|a, b, c| if c != 0 { a } else { b }),
        "mad.wide.s32" => pure!(|a, b, c| c.wrapping_add_signed(i64::from(a as i32) * i64::from(b as i32))),
        "vote.sync.ballot.b32" => Code::Together(|a, _| [(0..32).fold(0, |all, at| all | (a[at] & 1) << at); 32]),
        "redux.sync.add.u32" => Code::Together(|a, _| [a.iter().sum::<u64>() & WORD; 32]),
        "redux.sync.max.u32" => Code::Together(|a, _| [a.iter().fold(0, |all, &it| it.max(all)); 32]),
        "shfl.sync.bfly.b32" => Code::Together(|a, b| from_fn(|lane| a[lane ^ b[lane] as usize])),
        "ld.param.b32" => Code::Argument(4),
        "ld.param.b64" => Code::Argument(8),
        "ld.global.b64" => Code::Load(8),
        "st.global.b64" => Code::Store(8),
        "red.global.or.b32" => Code::Atomic(4, |a, b| a | b),
        "red.global.max.u32" => Code::Atomic(4, u64::max),
        "red.global.add.u32" | "atom.global.add.u32" => Code::Atomic(4, u64::wrapping_add),
        "red.global.add.u64" => Code::Atomic(8, u64::wrapping_add),
        "bra" => Code::Branch,
        "ret" => Code::Return,
        _ if name.starts_with("ld.global") && name.ends_with("b32") => Code::Load(4),
        _ if name.starts_with("st.global") && name.ends_with("b32") => Code::Store(4),
        _ => panic!("`{name}` is not among the instructions whose bits are known"),
    }
}

/// The kernels of a source, in order.
pub fn parse(source: &Source) -> Arc<[Kernel]> {
    source.text.split(".visible").skip(1).map(Kernel::parse).collect()
}

fn number(bytes: &[u8]) -> u64 {
    match *bytes {
        [a, b, c, d] => u32::from_le_bytes([a, b, c, d]).into(),
        _ => bytemuck::pod_read_unaligned(bytes),
    }
}

impl Kernel {
    fn parse(text: &str) -> Self {
        let (mut texts, mut labels) = (Vec::new(), HashMap::new());
        for line in text.lines().skip(1).filter(|line| !line.starts_with(['.', '{', '}'])) {
            match line.strip_suffix(':') {
                Some(label) => drop(labels.insert(label, texts.len() as i64)),
                None => texts.push(line),
            }
        }
        let mut names: HashMap<&str, usize> = SPECIAL.into_iter().zip(0..).collect();
        let mut registers = vec![[0; 32]; SPECIAL.len()];
        let mut register = |name| {
            *names.entry(name).or_insert_with(|| {
                let hex = name.strip_prefix("0f").or(name.strip_prefix("0d")).map(|it| u64::from_str_radix(it, 16));
                registers.push([hex.unwrap_or_else(|| name.parse()).unwrap_or(number(&[NONSENSE; 4])); 32]);
                registers.len() - 1
            })
        };
        let lines = Vec::from_iter(texts.into_iter().map(|text| {
            let mut words = text.split([' ', ',', ';', '{', '}']).filter(|word| !word.is_empty()).peekable();
            let guard = words.next_if(|word| word.starts_with('@')).map(|word| register(&word[1..]));
            let code = code(words.next().expect("a line has an instruction"));
            let mut line = Line { guard, code, operands: Vec::new(), address: (0, 0) };
            for word in words {
                match (word.trim_matches(['[', ']']).split_once('+'), labels.get(word)) {
                    (Some((base, offset)), _) => line.address = (register(base), offset.parse().expect("an offset")),
                    (_, Some(&target)) => line.address.1 = target,
                    _ => line.operands.push(register(word)),
                }
            }
            line
        }));
        Self { lines, registers }
    }

    fn run(&self, registers: &mut [Warp], launch: &Launch, memory: &mut Memory) -> Result<()> {
        let [across, down, warps] = [launch.groups[0], launch.groups[1], THREADS / 32].map(u64::from);
        for turn in 0..across * down * warps {
            let warp = (turn + 5) * 1_000_003 % (across * down * warps);
            registers[0] = from_fn(|lane| warp % warps * 32 + lane as u64);
            let special = [warp / warps % across, warp / warps / across, across, down];
            registers[1..5].copy_from_slice(&special.map(|it| [it; 32]));
            self.run_warp(registers, &launch.arguments, memory)?;
        }
        Ok(())
    }

    fn run_warp(&self, registers: &mut [Warp], arguments: &[u8], memory: &mut Memory) -> Result<()> {
        // The lanes that are furthest behind go first, so they all meet again.
        let (mut at, mut active, mut waiting) = (0, u32::MAX, Vec::<(usize, u32)>::new());
        loop {
            waiting.extract_if(.., |&mut (line, _)| line == at).for_each(|(_, lanes)| active |= lanes);
            let Line { guard, code, operands, address } = &self.lines[at];
            let get = |place: usize| operands.get(place).copied().unwrap_or(0);
            let (last, lanes) = (get(operands.len().wrapping_sub(1)), (0..32).filter(move |it| active >> it & 1 == 1));
            let place = |registers: &[Warp], lane: usize| registers[address.0][lane].wrapping_add_signed(address.1);
            at += 1;
            let result = match *code {
                Code::Pure(work) => Some(work(&registers[get(1)], &registers[get(2)], &registers[get(3)])),
                Code::Together(work) => {
                    if lanes.clone().any(|lane| registers[last][lane] as u32 & !active != 0) {
                        return Err(Error::Failed("some lanes of a team have gone another way".into()));
                    }
                    Some(work(&registers[get(1)], &registers[get(2)]))
                }
                Code::Argument(len) => Some([number(&arguments[address.1 as usize..][..len]); 32]),
                Code::Load(len) | Code::Store(len) => {
                    for lane in lanes.clone() {
                        let bytes = memory.item(place(registers, lane), len * operands.len())?;
                        for (bytes, &register) in bytes.chunks_exact_mut(len).zip(operands) {
                            match code {
                                Code::Load(_) => registers[register][lane] = number(bytes),
                                _ => bytes.copy_from_slice(&registers[register][lane].to_le_bytes()[..len]),
                            }
                        }
                    }
                    None
                }
                Code::Atomic(len, work) => {
                    for lane in lanes.clone() {
                        let bytes = memory.item(place(registers, lane), len)?;
                        let old = number(bytes);
                        bytes.copy_from_slice(&work(old, registers[last][lane]).to_le_bytes()[..len]);
                        if operands.len() == 2 {
                            registers[get(0)][lane] = old;
                        }
                    }
                    None
                }
                Code::Branch => {
                    let going = lanes.clone().filter(|&lane| guard.is_none_or(|it| registers[it][lane] != 0));
                    let going = going.fold(0, |all, lane| all | 1 << lane);
                    let ways = [(address.1 as usize, going), (at, active & !going)];
                    waiting.extend(ways.into_iter().filter(|&(_, lanes)| lanes != 0));
                    (at, active) = (waiting.iter().map(|&(line, _)| line).min().expect("some lanes go on"), 0);
                    None
                }
                Code::Return => return Ok(()),
            };
            match result {
                Some(result) if active == u32::MAX => registers[get(0)] = result,
                Some(result) => lanes.for_each(|lane| registers[get(0)][lane] = result[lane]),
                None => {}
            }
        }
    }
}

/// The allocations, from the first.
#[derive(Default)]
struct Memory(Vec<Vec<u8>>);

impl Memory {
    fn bytes(&mut self, address: u64, len: usize) -> Result<&mut [u8]> {
        let (number, start) = ((address >> PLACE_BITS) as usize, (address % (1 << PLACE_BITS)) as usize);
        let bytes = self.0.get_mut(number.wrapping_sub(1)).and_then(|bytes| bytes.get_mut(start..start + len));
        bytes.ok_or_else(|| Error::Failed(format!("the address {address:#x} is out of bounds")))
    }

    fn item(&mut self, address: u64, len: usize) -> Result<&mut [u8]> {
        if address & (len as u64 - 1) != 0 {
            return Err(Error::Failed(format!("the address {address:#x} is not aligned")));
        }
        self.bytes(address, len)
    }
}

/// A queue that does everything at once.
pub struct Emulated {
    kernels: Arc<[Kernel]>,
    /// Those of each kernel.
    registers: Vec<Vec<Warp>>,
    memory: Memory,
    slots: [Vec<u64>; SLOTS],
    routines: HashMap<u64, Vec<Launch>>,
}

impl Emulated {
    pub fn new(kernels: Arc<[Kernel]>) -> Self {
        let registers = kernels.iter().map(|kernel| kernel.registers.clone()).collect();
        Self { kernels, registers, memory: Memory::default(), slots: Default::default(), routines: HashMap::new() }
    }
}

impl Backend for Emulated {
    fn groups(&self, _: usize) -> u32 {
        1
    }

    fn allocate(&mut self, bytes: usize) -> Result<u64> {
        self.memory.0.push(vec![NONSENSE; bytes]);
        Ok((self.memory.0.len() as u64) << PLACE_BITS)
    }

    fn free(&mut self, address: u64) -> Result<()> {
        self.memory.0[(address >> PLACE_BITS) as usize - 1] = Vec::new();
        self.routines.clear();
        Ok(())
    }

    fn fill(&mut self, to: u64, words: usize, value: u32) -> Result<()> {
        self.memory.bytes(to, 4 * words)?.as_chunks_mut().0.fill(value.to_le_bytes());
        Ok(())
    }

    fn upload(&mut self, to: u64, from: &[u8]) -> Result<()> {
        self.memory.bytes(to, from.len()).map(|to| to.copy_from_slice(from))
    }

    fn slot(&mut self, slot: usize, bytes: usize) -> Result<&mut [u8]> {
        let words = &mut self.slots[slot];
        words.resize(words.len().max(bytes.div_ceil(8)), 0);
        Ok(&mut bytemuck::cast_slice_mut(words)[..bytes])
    }

    fn send(&mut self, slot: usize, to: u64, bytes: usize) -> Result<()> {
        self.memory.bytes(to, bytes).map(|to| to.copy_from_slice(&bytemuck::cast_slice(&self.slots[slot])[..bytes]))
    }

    fn fetch(&mut self, slot: usize, from: u64, bytes: usize) -> Result<()> {
        let fetched = self.memory.bytes(from, bytes)?.to_vec();
        self.slot(slot, bytes).map(|to| to.copy_from_slice(&fetched))
    }

    fn launch(&mut self, launch: &Launch) -> Result<()> {
        self.kernels[launch.kernel].run(&mut self.registers[launch.kernel], launch, &mut self.memory)
    }

    fn repeat(&mut self, key: u64, launches: &dyn Fn() -> Vec<Launch>) -> Result<()> {
        let launches = self.routines.entry(key).or_insert_with(launches).clone();
        launches.iter().try_for_each(|launch| self.launch(launch))
    }
}
