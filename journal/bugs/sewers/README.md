# Bugs: sewers

- [A continued run forgot a manhole's notch](a-continued-run-forgot-a-manholes-notch.md)
- [A narrow manhole held its water back for a step](a-narrow-manhole-held-its-water.md)
- [A pipe under a pond pumped its water, and made waves](a-pipe-pumped-a-pond.md)
- [A relined pipe erupted in a continued run](a-relined-pipe-erupted.md)
- [A ring of pipes at rest stirred itself](a-ring-at-rest-stirred-itself.md)
- [A sewer's series and heights were not checked](series-and-heights-were-not-checked.md)
- [A siphon under a steep pipe swung for ever](a-siphon-swung-for-ever.md)
- [A weir above its pipe's crown swung for ever](a-weir-swung-for-ever.md)
- [An ideal pump emptied its well in one step](an-ideal-pump-emptied-its-well.md)
- [Great heads were far from SWMM's](great-heads-were-far-off.md)
- [Large full conduits had a false inertia](large-pipes-had-false-inertia.md)
- [Lost and buried outfalls went unremarked](outfalls-went-unremarked.md)
- [Manholes were shut for the first cycle](manholes-were-shut-at-first.md)
- [Members with a large sewer were not saved](members-with-a-sewer-were-not-saved.md)
- [Names in a Windows code page were merged](names-in-a-code-page-were-merged.md)
- [Nodes' tables had equal slices](tables-had-equal-slices.md)
- [Ponds and outfalls overflowed through a small hole](ponds-overflowed-through-a-hole.md)
- [Rows of a sewer's file were dropped](rows-were-dropped.md)
- [The peaks ignored `maxima_from_s` at the run's end](peaks-ignored-the-end.md)
