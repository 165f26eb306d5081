//! Registers whose operations write PTX instead of computing.
//!
//! Every float instruction names its rounding, which forbids the driver's compiler to fuse it, and none flushes denormals. So
//! a kernel gives the bits that the same operations give on a CPU, except those of NaNs.
#![allow(missing_docs, reason = "most methods are one instruction, and have its name")]

use std::array::from_fn;
use std::cell::RefCell;
use std::fmt::{self, Display, Write};
use std::ops::{Add, BitAnd, BitOr, BitXor, Div, Mul, Neg, Not, Shl, Shr, Sub};

/// The threads of a group. Every kernel has so many.
pub const THREADS: u32 = 128;

thread_local! {
    /// The text so far, and the number of registers and labels.
    static TAPE: RefCell<(String, u32)> = RefCell::default();
}

fn emit(line: impl Display) {
    TAPE.with_borrow_mut(|(text, _)| writeln!(text, "{line}").expect("a string takes it"));
}

fn fresh() -> u32 {
    TAPE.with_borrow_mut(|(_, count)| std::mem::replace(count, *count + 1))
}

/// The text of some kernels, which are numbered in the order in which they are added.
#[derive(Clone, PartialEq, Eq)]
pub struct Source {
    /// As the driver gets it.
    pub text: String,
    pub(crate) names: Vec<String>,
}

impl Default for Source {
    fn default() -> Self {
        Self { text: ".version 7.0\n.target sm_80\n.address_size 64\n".into(), names: Vec::new() }
    }
}

impl Source {
    /// Adds the kernel that `body` writes. Its arguments are an `A`, and so many of its `groups` must fit on a multiprocessor.
    pub fn add<A>(&mut self, name: &str, groups: u32, body: impl FnOnce()) {
        TAPE.take();
        body();
        let ((body, count), size) = (TAPE.take(), size_of::<A>());
        self.text += &format!(
            ".visible .entry {name}(.param .align 8 .b8 arguments[{size}])\n.maxntid {THREADS}\n.minnctapersm {groups}\n{{\n\
             .reg .b32 %r<{count}>;\n.reg .b64 %d<{count}>;\n.reg .pred %p<{count}>;\n{body}ret;\n}}\n"
        );
        self.names.push(name.into());
    }
}

fn instruction(code: &str, result: &dyn Display, operands: &[&dyn Display]) {
    let operands = Vec::from_iter(operands.iter().map(ToString::to_string));
    emit(format_args!("{code} {result}, {};", operands.join(", ")));
}

/// Emits an instruction whose result is a new register.
macro_rules! op {
    ($kind:ident, $code:expr, $($operand:expr),+) => {{
        let result = $kind(fresh());
        instruction($code, &result, &[$(&$operand),+]);
        result
    }};
}

/// A register, or a number that is known while recording.
pub trait Value<T>: Copy {
    fn text(self) -> String;
}

macro_rules! registers {
    ($($(#[$doc:meta])* $kind:ident $prefix:literal $mov:literal),*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy)]
        pub struct $kind(u32);

        impl Display for $kind {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result { write!(f, "%{}{}", $prefix, self.0) }
        }

        impl Value<$kind> for $kind {
            fn text(self) -> String { self.to_string() }
        }

        impl $kind {
            /// A new register, which may be `set`.
            pub fn of(value: impl Value<Self>) -> Self { op!($kind, $mov, value.text()) }

            pub fn set(self, value: impl Value<Self>) { instruction($mov, &self, &[&value.text()]) }
        }
    )*};
}
registers! {
    /// An `f32`.
    Float "r" "mov.b32",
    /// A `u32`.
    Word "r" "mov.b32",
    /// A `bool`.
    Mask "p" "mov.pred",
    /// An `f64`.
    Double "d" "mov.b64",
    /// A `u64`, or the address of an array.
    Long "d" "mov.b64"
}

/// Formulas take their constants as `f32`. While recording, each is a signalling NaN that [names](Float::named) its register.
/// Arithmetic on such a number makes it quiet, and so is caught.
const NAMED: u32 = 0x7fa0_0000;

impl Value<Float> for f32 {
    fn text(self) -> String {
        if !self.is_nan() {
            return format!("0f{:08X}", self.to_bits());
        }
        assert!(self.to_bits() >> 21 == NAMED >> 21, "a formula has done a CPU's arithmetic on a GPU's register");
        Float(self.to_bits() - NAMED).to_string()
    }
}

impl Value<Word> for u32 {
    fn text(self) -> String {
        self.to_string()
    }
}

impl Value<Long> for u64 {
    fn text(self) -> String {
        self.to_string()
    }
}

impl Value<Double> for f64 {
    fn text(self) -> String {
        format!("0d{:016X}", self.to_bits())
    }
}

macro_rules! operators {
    ($kind:ident: $($name:ident $method:ident $code:literal),*) => {$(
        impl<T: Value<$kind>> $name<T> for $kind {
            type Output = Self;

            fn $method(self, other: T) -> Self { op!($kind, $code, self, other.text()) }
        }
    )*};
}
operators!(Float: Add add "add.rn.f32", Sub sub "sub.rn.f32", Mul mul "mul.rn.f32", Div div "div.rn.f32");
operators!(Double: Add add "add.rn.f64", Sub sub "sub.rn.f64", Mul mul "mul.rn.f64", Div div "div.rn.f64");
operators!(Word: Add add "add.u32", Sub sub "sub.u32", Mul mul "mul.lo.u32", Div div "div.u32");
operators!(Word: BitAnd bitand "and.b32", BitOr bitor "or.b32", BitXor bitxor "xor.b32");
operators!(Word: Shl shl "shl.b32", Shr shr "shr.u32");
operators!(Long: Add add "add.u64", Sub sub "sub.u64");
operators!(Mask: BitAnd bitand "and.pred", BitOr bitor "or.pred");

macro_rules! methods {
    ($kind:ident -> $result:ident: $($method:ident $code:literal),*) => {
        impl $kind {$(
            pub fn $method(self, other: impl Value<Self>) -> $result { op!($result, $code, self, other.text()) }
        )*}
    };
}
methods!(Float -> Mask: gt "setp.gt.f32", ge "setp.ge.f32", lt "setp.lt.f32", le "setp.le.f32", eq "setp.eq.f32");
methods!(Float -> Float: min "min.f32", max "max.f32");
methods!(Word -> Mask: eq "setp.eq.u32", ne "setp.ne.u32", lt "setp.lt.u32", le "setp.le.u32");
methods!(Word -> Word: max "max.u32", min "min.u32", max_signed "max.s32", min_signed "min.s32");
methods!(Word -> Word: shr_signed "shr.s32");
methods!(Long -> Mask: ne "setp.ne.u64");

macro_rules! conversions {
    ($($kind:ident $method:ident $code:literal $result:ident),*) => {$(
        impl $kind {
            pub fn $method(self) -> $result { op!($result, $code, self) }
        }
    )*};
}
conversions!(Float abs "abs.f32" Float, Float sqrt "sqrt.rn.f32" Float, Float widen "cvt.f64.f32" Double);
conversions!(Float truncate "cvt.rzi.s32.f32" Word, Word to_float "cvt.rn.f32.s32" Float);
conversions!(Float floor "cvt.rmi.s32.f32" Word);
conversions!(Word count_ones "popc.b32" Word, Double narrow "cvt.rn.f32.f64" Float);

impl Not for Mask {
    type Output = Self;

    fn not(self) -> Self {
        op!(Mask, "not.pred", self)
    }
}

impl Neg for Float {
    type Output = Self;

    fn neg(self) -> Self {
        op!(Float, "neg.f32", self)
    }
}

impl From<Float> for f32 {
    fn from(value: Float) -> f32 {
        value.named()
    }
}

impl Float {
    /// A number that stands for it in a formula's constants.
    pub fn named(self) -> f32 {
        f32::from_bits(NAMED + self.0)
    }

    pub fn bits(self) -> Word {
        Word(self.0)
    }

    pub fn copysign(self, sign: Self) -> Self {
        op!(Float, "copysign.f32", sign, self)
    }

    pub fn mul_add(self, factor: Self, term: Self) -> Self {
        op!(Float, "fma.rn.f32", self, factor, term)
    }
}

impl Double {
    pub fn bits(self) -> Long {
        Long(self.0)
    }
}

impl Long {
    pub fn double(self) -> Double {
        Double(self.0)
    }

    /// The kernel's argument that is so many bytes from the first.
    pub fn argument(offset: usize) -> Self {
        op!(Long, "ld.param.b64", format!("[arguments+{offset}]"))
    }

    /// The item at an index, if each has so many words. The index may be negative.
    pub fn at(self, index: impl Value<Word>, words: u32) -> Place {
        Place(op!(Long, "mad.wide.s32", index.text(), 4 * words, self), 0)
    }

    /// The place that is so many bytes further.
    pub fn byte(self, offset: usize) -> Place {
        Place(self, offset as i32)
    }
}

/// The lanes of a warp that act together. All of them must reach the instruction.
#[derive(Clone, Copy)]
pub struct Team(Option<Word>);

impl Team {
    /// All 32.
    pub const WARP: Self = Self(None);

    /// Those that have a bit in a word.
    pub fn of(lanes: Word) -> Self {
        Self(Some(lanes))
    }

    fn text(self) -> String {
        self.0.map_or(u32::MAX.text(), Value::text)
    }

    /// A bit for each lane in which something holds.
    pub fn ballot(self, mask: Mask) -> Word {
        let bits = op!(Word, "vote.sync.ballot.b32", mask, self.text());
        self.0.map_or(bits, |lanes| bits & lanes)
    }

    pub fn any(self, mask: Mask) -> Mask {
        self.ballot(mask).ne(0)
    }

    /// The value of the lane whose number differs from one's own in some `bits`.
    pub fn swap(self, value: Word, bits: u32) -> Word {
        op!(Word, "shfl.sync.bfly.b32", value, bits, 31, self.text())
    }
}

impl Word {
    pub fn float(self) -> Float {
        Float(self.0)
    }

    /// Like [`Long::argument`].
    pub fn argument(offset: usize) -> Self {
        op!(Word, "ld.param.b32", format!("[arguments+{offset}]"))
    }

    /// This thread's number among those of its row of groups.
    pub fn thread() -> Self {
        op!(Word, "mov.u32", "%ctaid.x") * THREADS + op!(Word, "mov.u32", "%tid.x")
    }

    /// How many those are.
    pub fn threads() -> Self {
        op!(Word, "mov.u32", "%nctaid.x") * THREADS
    }

    /// The number of that row, and how many rows there are.
    pub fn rows() -> [Self; 2] {
        ["%ctaid.y", "%nctaid.y"].map(|name| op!(Word, "mov.u32", name))
    }

    /// Some of its bits, given the first and their number.
    pub fn field(self, (first, len): (u32, u32)) -> Self {
        (self >> first) & ((1 << len) - 1)
    }

    /// With another value there.
    pub fn with(self, (first, len): (u32, u32), value: Self) -> Self {
        (self & !(((1 << len) - 1) << first)) | (value << first)
    }

    pub fn has(self, bits: impl Value<Word>) -> Mask {
        (self & bits).ne(0)
    }

    /// Shifted right by the last five bits of another.
    pub fn shr_wrapping(self, by: Self) -> Self {
        op!(Word, "shf.r.wrap.b32", self, 0, by)
    }

    /// The sum over all of a warp.
    pub fn sum(self) -> Self {
        op!(Word, "redux.sync.add.u32", self, u32::MAX)
    }

    /// The greatest, likewise.
    pub fn greatest(self) -> Self {
        op!(Word, "redux.sync.max.u32", self, u32::MAX)
    }
}

impl Mask {
    pub fn pick(self, yes: impl Value<Word>, no: impl Value<Word>) -> Word {
        op!(Word, "selp.b32", yes.text(), no.text(), self)
    }

    pub fn select(self, yes: impl Value<Float>, no: impl Value<Float>) -> Float {
        op!(Float, "selp.b32", yes.text(), no.text(), self)
    }

    /// Only the lanes in which it holds do `work`.
    pub fn then(self, work: impl FnOnce()) {
        let end = fresh();
        emit(format_args!("@{} bra L{end};", !self));
        work();
        emit(format_args!("L{end}:"));
    }

    /// Those get the words that `work` finds, and the others keep `otherwise`.
    pub fn then_or<const N: usize>(self, otherwise: [Word; N], work: impl FnOnce() -> [Word; N]) -> [Word; N] {
        let words = otherwise.map(Word::of);
        self.then(|| words.into_iter().zip(work()).for_each(|(word, value)| word.set(value)));
        words
    }
}

/// An address in the device's memory, and some bytes to add to it.
#[derive(Clone, Copy)]
pub struct Place(Long, i32);

impl Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{}+{}]", self.0, self.1)
    }
}

/// The suffix of an instruction that moves some words, and their names.
fn vector(words: &[Word]) -> (String, String) {
    let names = Vec::from_iter(words.iter().map(ToString::to_string)).join(", ");
    if words.len() == 1 { (".b32".into(), names) } else { (format!(".v{}.b32", words.len()), format!("{{{names}}}")) }
}

impl Place {
    /// So many words further.
    pub fn on(self, words: i32) -> Self {
        Self(self.0, self.1 + 4 * words)
    }

    /// The array that starts there.
    pub fn array(self) -> Long {
        self.0 + self.1 as u64
    }

    fn get<const N: usize>(self, code: &str) -> [Word; N] {
        let words = from_fn(|_| Word(fresh()));
        let (suffix, names) = vector(&words);
        emit(format_args!("{code}{suffix} {names}, {self};"));
        words
    }

    /// One, two or four words, which are aligned to their size.
    pub fn load<const N: usize>(self) -> [Word; N] {
        self.get("ld.global")
    }

    /// Likewise, from memory that this kernel doesn't change.
    pub fn read<const N: usize>(self) -> [Word; N] {
        self.get("ld.global.nc")
    }

    pub fn store<const N: usize>(self, words: [Word; N]) {
        let (suffix, names) = vector(&words);
        emit(format_args!("st.global{suffix} {self}, {names};"));
    }

    pub fn load_long(self) -> Long {
        op!(Long, "ld.global.b64", self)
    }

    pub fn store_long(self, value: Long) {
        instruction("st.global.b64", &self, &[&value]);
    }

    /// Adds to the word there, atomically.
    pub fn count(self, value: impl Value<Word>) {
        instruction("red.global.add.u32", &self, &[&value.text()]);
    }

    /// Likewise, and returns what it was.
    pub fn take(self, value: Word) -> Word {
        op!(Word, "atom.global.add.u32", self, value)
    }

    /// Likewise for two words, without returning.
    pub fn count_long(self, value: Long) {
        instruction("red.global.add.u64", &self, &[&value]);
    }

    /// Sets some bits of the word there, atomically.
    pub fn include(self, bits: Word) {
        (self.load::<1>()[0] & bits).ne(bits).then(|| instruction("red.global.or.b32", &self, &[&bits]));
    }

    /// Makes the word there at least a value, atomically.
    pub fn raise(self, value: Word) {
        self.load::<1>()[0].lt(value).then(|| instruction("red.global.max.u32", &self, &[&value]));
    }
}

/// Does `work` for each `by`-th number from `first` that is under `end`.
pub fn repeat(first: Word, end: Word, by: impl Value<Word>, work: impl FnOnce(Word)) {
    let (index, again) = (Word::of(first), fresh());
    emit(format_args!("L{again}:"));
    index.lt(end).then(|| {
        work(index);
        index.set(index + by);
        emit(format_args!("bra L{again};"));
    });
}
