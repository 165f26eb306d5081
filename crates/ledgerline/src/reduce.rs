//! Reductions: ordinary tasks, in a tree whose shape depends only on the number of parts.

use std::any::{Any, TypeId};
use std::marker::PhantomData;
use std::ops::{Add, Range};

use anyhow::Context;
use bytemuck::Pod;
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::raw::{Access, Kernel, Mode, Shape, TileId, View};
use crate::{Arg, Flow, Outcome, Result, Tile, bad_input};

/// How many tiles one task combines. Each level can cost a network hop, and 16 takes 65,536 parts in four. Results
/// depend on this number.
pub const FAN_IN: usize = 16;

/// One task of the tree that combines some parts.
#[derive(Clone, Debug)]
pub struct Join {
    /// Its level, which is 0 if it combines parts.
    pub height: u32,
    /// Its place in that level.
    pub index: usize,
    /// What it combines. The parts are numbered first, and then the joins, in their order.
    pub children: Range<usize>,
    /// Whether it is the last, and so makes the total.
    pub is_root: bool,
}

/// The tree over this many parts, from the bottom up. More parts leave each join but the root at its height and index.
pub fn joins(parts: usize) -> impl Iterator<Item = Join> {
    let above =
        |level: &Range<usize>| (level.len() > FAN_IN).then(|| level.end..level.end + level.len().div_ceil(FAN_IN));
    (0..).zip(std::iter::successors(Some(0..parts), above)).flat_map(|(height, level)| {
        let (end, is_root) = (level.end, level.len() <= FAN_IN);
        let join = move |(index, first)| Join { height, index, children: first..end.min(first + FAN_IN), is_root };
        level.step_by(FAN_IN).enumerate().map(join)
    })
}

/// A small tile beside each of some other tiles, and the tree that combines them. Declare it once, and use it in
/// every round of a loop.
///
/// ```
/// use ledgerline::{Flow, Placement, Tiling};
///
/// let mut flow = Flow::sequential(None);
/// let x = flow.array_with("x", Tiling::vector(100, 10), &Placement::blocks(), |_, x: &mut [f64]| x.fill(2.0));
/// let norm = flow.reduction::<f64, _>("norm", 1, x.tiles());
/// for (x, part) in x.tiles().zip(norm.parts()) {
///     flow.task("square", (x.read(), part.fill()), |(x, part)| part[0] = x.iter().map(|x| x * x).sum());
/// }
/// let total = norm.sum(&mut flow);
/// assert_eq!(flow.read(total)?, [400.0]);
/// # Ok::<(), ledgerline::Error>(())
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Reduction<T> {
    raw: RawReduction,
    len: usize,
    item: PhantomData<fn() -> T>,
}

/// A [`Reduction`] whose items have no type.
#[derive(Clone, Copy, Debug)]
pub struct RawReduction {
    /// Its first part. The other parts follow, and then the tree, level by level.
    pub first: TileId,
    /// How many parts it has.
    pub parts: usize,
}

impl RawReduction {
    /// Each tile of the tree with the tiles that it combines, from the bottom up.
    fn joins(self) -> impl Iterator<Item = (TileId, Range<TileId>)> {
        let tile = move |number: usize| self.first + number as TileId;
        (tile(self.parts)..).zip(joins(self.parts).map(move |join| tile(join.children.start)..tile(join.children.end)))
    }

    /// Adds the tree's tasks, and returns the tile that gets the total. `kernel` reads some tiles, and fills one more.
    pub fn combine(self, flow: &mut Flow, kernel: &Kernel) -> Result<TileId> {
        self.combine_as(flow, kernel, None)
    }

    fn combine_as(self, flow: &mut Flow, kernel: &Kernel, closure: Option<Closure>) -> Result<TileId> {
        let (name, fingerprint) = (kernel.name, kernel.name.fold(0));
        let root = self.joins().last().map_or(self.first, |(root, _)| root);
        let total = flow.total_of(root, (name, flow.calls.current.map(|code| code.id), closure))?;
        for (parent, children) in self.joins() {
            let reads = children.map(|tile| Access { tile, mode: Mode::Read });
            let output = Access { tile: if parent == root { total } else { parent }, mode: Mode::Fill };
            let accesses: SmallVec<[Access; FAN_IN + 1]> = reads.chain([output]).collect();
            flow.task_raw(name, fingerprint, &accesses, || kernel.clone())?;
        }
        Ok(total)
    }
}

/// What tells one way to combine parts from another: a name, and the function in another language or in Rust.
type Way = (&'static str, Option<usize>, Option<Closure>);

/// A closure's type, and its [turn](Totals::turn) if it captures anything.
type Closure = (TypeId, usize);

/// The totals of a flow's reductions.
#[derive(Default)]
pub(crate) struct Totals {
    /// For the root of each reduction's tree, the tile in which each way of combining puts its total.
    tiles: HashMap<TileId, HashMap<Way, TileId>>,
    /// The root of each total that was declared after its reduction.
    roots: HashMap<TileId, TileId>,
    /// By first part and fold, the newest version among the parts at its last call, and that call's turn.
    turns: HashMap<(TileId, &'static str, TypeId), (u64, usize)>,
}

impl Totals {
    /// A tile that was declared with the reduction, if this one is a total that was declared later.
    pub fn root_of(&self, tile: TileId) -> Option<TileId> {
        self.roots.get(&tile).copied()
    }

    /// How often this fold has already combined these very values. Captures can't be compared, but nobody folds the
    /// same values twice in the same way, so each turn counts as another way.
    fn turn(&mut self, fold: (TileId, &'static str, TypeId), newest: u64) -> usize {
        let next =
            |(seen, turn): &mut (u64, usize)| (*seen, *turn) = (newest, if *seen == newest { *turn + 1 } else { 0 });
        self.turns.entry(fold).and_modify(next).or_insert((newest, 0)).1
    }
}

/// The kernel for [`RawReduction::combine`] that starts from the first tile and calls `fold(total, next)` for the rest.
pub fn folding<T: Pod, R: Outcome>(
    name: &'static str,
    fold: impl Fn(&mut [T], &[T]) -> R + Send + Sync + 'static,
) -> Kernel {
    Kernel::new(name, move |views| {
        let [View::Input(first), rest @ .., View::Output(total)] = views else { unreachable!("a join has a child") };
        total.copy_from_slice(first);
        for next in rest {
            let View::Input(next) = next else { unreachable!("a join reads its children") };
            fold(bytemuck::cast_slice_mut(total), bytemuck::cast_slice(next)).into_result()?;
        }
        Ok(())
    })
}

/// A way to combine numbers, item by item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    /// Adds them.
    Sum,
    /// Keeps the least, or a NaN if there is one.
    Min,
    /// Keeps the greatest, or a NaN if there is one.
    Max,
}

impl Op {
    /// The kernel for [`RawReduction::combine`], on items of type `T`.
    pub fn kernel<T: Pod + PartialOrd + Add<Output = T>>(self) -> Kernel {
        fn each<T: Pod>(name: &'static str, op: impl Fn(T, T) -> T + Send + Sync + 'static) -> Kernel {
            folding(name, move |total: &mut [T], next| total.iter_mut().zip(next).for_each(|(a, b)| *a = op(*a, *b)))
        }
        let is_nan = |x: T| x.partial_cmp(&x).is_none();
        match self {
            Op::Sum => each("sum", |a: T, b| a + b),
            Op::Min => each("min", move |a: T, b| if b < a || is_nan(b) { b } else { a }),
            Op::Max => each("max", move |a: T, b| if b > a || is_nan(b) { b } else { a }),
        }
    }
}

impl<T: Pod> Reduction<T> {
    /// The part beside tile number `index`. It is in that tile's group, so one task may write both.
    pub fn part(&self, index: usize) -> Tile<T> {
        assert!(index < self.raw.parts, "there is no part {index} among {}", self.raw.parts);
        Tile::from_raw(self.raw.first + index as TileId, self.len)
    }

    /// Every part, in order.
    pub fn parts(&self) -> impl ExactSizeIterator<Item = Tile<T>> + use<T> {
        let reduction = *self;
        (0..self.raw.parts).map(move |index| reduction.part(index))
    }

    /// Adds tasks that combine the parts' current values, in order, by `fold(total, next)`. Each `fold` has a tile
    /// for its total, the same one each time. The parts are left as they are.
    ///
    /// Folds are told apart by their names and their code. If one that captures values is called again before a part
    /// is written, that call has another total. In any other case, give different captures different names.
    pub fn combine(
        &self,
        flow: &mut Flow,
        name: &'static str,
        fold: impl Fn(&mut [T], &[T]) + Send + Sync + 'static,
    ) -> Tile<T> {
        let closure = fold.type_id();
        let turn = |flow: &mut Flow| {
            let newest = self.parts().map(|part| flow.walk.current(part.id()).version).max().unwrap_or(0);
            Ok(flow.totals.turn((self.raw.first, name, closure), newest))
        };
        let turn = if size_of_val(&fold) == 0 { None } else { flow.attempt(turn) };
        self.run(flow, &folding(name, fold), Some((closure, turn.unwrap_or(0))))
    }

    fn run(&self, flow: &mut Flow, kernel: &Kernel, closure: Option<Closure>) -> Tile<T> {
        Tile::from_raw(
            flow.attempt(|flow| self.raw.combine_as(flow, kernel, closure)).unwrap_or(self.raw.first),
            self.len,
        )
    }
}

impl<T: Pod + PartialOrd + Add<Output = T>> Reduction<T> {
    /// [`Reduction::combine`] with [`Op::Sum`].
    pub fn sum(&self, flow: &mut Flow) -> Tile<T> {
        self.run(flow, &Op::Sum.kernel::<T>(), None)
    }

    /// [`Reduction::combine`] with [`Op::Min`].
    pub fn min(&self, flow: &mut Flow) -> Tile<T> {
        self.run(flow, &Op::Min.kernel::<T>(), None)
    }

    /// [`Reduction::combine`] with [`Op::Max`].
    pub fn max(&self, flow: &mut Flow) -> Tile<T> {
        self.run(flow, &Op::Max.kernel::<T>(), None)
    }
}

impl Flow {
    /// Declares a reduction with a part of `len` zeros beside each tile of `beside`.
    pub fn reduction<T: Pod, U: Pod>(
        &mut self,
        name: &str,
        len: usize,
        beside: impl IntoIterator<Item = Tile<U>>,
    ) -> Reduction<T> {
        let beside: Vec<TileId> = beside.into_iter().map(Tile::id).collect();
        let raw = self.attempt(|flow| flow.reduction_raw(name, len.saturating_mul(size_of::<T>()), &beside));
        Reduction { raw: raw.unwrap_or(RawReduction { first: 0, parts: beside.len() }), len, item: PhantomData }
    }

    /// The untyped form of [`Flow::reduction`].
    pub fn reduction_raw(&mut self, name: &str, bytes: usize, beside: &[TileId]) -> Result<RawReduction> {
        if beside.is_empty() {
            return Err(bad_input(format!("the reduction {name:?} has no parts; give it at least one tile")));
        }
        let (reduction, fingerprint) = (RawReduction { first: self.walk.tiles(), parts: beside.len() }, name.fold(2));
        let neighbours = beside.iter().copied().chain(reduction.joins().map(|(_, children)| children.start));
        for (index, neighbour) in neighbours.enumerate() {
            let label = || match index.checked_sub(beside.len()) {
                None => format!("{name}[{index}]"),
                Some(join) => format!("{name}.join[{join}]"),
            };
            let group = self.group_raw(neighbour).with_context(label)?;
            self.declare_raw(Shape { bytes, group, fingerprint }, || (label(), None)).with_context(label)?;
        }
        Ok(reduction)
    }

    /// The first way to be used has the tree's root for its total. Each other one gets a tile beside that.
    fn total_of(&mut self, root: TileId, way: Way) -> Result<TileId> {
        let ways = self.totals.tiles.entry(root).or_insert_with(|| HashMap::from_iter([(way, root)]));
        if let Some(&total) = ways.get(&way) {
            return Ok(total);
        }
        let (name, group) = (way.0, self.group_raw(root)?);
        let shape = Shape { bytes: self.walk.bytes(root), group, fingerprint: name.fold(2) };
        let total = self.declare_raw(shape, || (format!("{name} beside tile {root}"), None))?;
        self.totals.tiles.entry(root).or_default().insert(way, total);
        self.totals.roots.insert(total, root);
        Ok(total)
    }
}
