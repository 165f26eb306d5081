# Bugs: continuing a flood

- [A continued flood gave the wrong advice about a storm that was over](a-storm-that-was-over-missed-the-run.md)
- [A continued flood took a record that had stopped as dry weather](continued-run-took-a-stale-record-as-dry.md)
- [A continued lake lost its wall](continued-lake-loses-its-wall.md)
- [A continued run accepted a new breach in its past](past-breach-is-not-refused.md)
- [A continued run dropped past rows, and kept quiet about other snapshots](continued-rows-and-snapshots.md)
- [A continued run forgot its start](continued-run-forgot-its-start.md)
- [A continued run lifted shallow water onto new ground](a-continued-run-lifted-shallow-water.md)
- [A continued run missed another past in a large raster of rain](rain-rasters-were-sampled.md)
- [A continued run mixed up culverts, and a narrowed one surged](continued-culverts.md)
- [A continued run refused a missing value in its past](a-missing-value-in-the-past.md)
- [A continued run started the wrong breach, or closed one](a-breach-by-level-had-no-identity.md)
- [A continued run took yesterday's rain record](yesterdays-rain-record.md)
- [A continued run trusted any `max_level.tif`](continued-run-trusts-max-level.md)
- [A culvert whose ends were swapped kept its old readings' sign](a-swapped-culvert-kept-its-sign.md)
- [A damaged pickle of a state passed](a-damaged-pickle-of-a-state-passed.md)
- [A kept state that no report vouched for](a-kept-state-that-no-report-vouched-for.md)
- [A second continuation forgot when raised ground had been flooded](regraded-cells-forget-their-arrival.md)
- [A state of 0.2.0 took a moved `start` or a mistimed forecast](oldest-states-took-any-clock.md)
- [A state with water in a notch that 0.6.0 cut too far was refused](a-state-with-a-far-notch-was-refused.md)
- [A sub-grid state listed a map that it lacked](a-subgrid-state-listed-a-missing-map.md)
- [After a breach, a sub-grid state refused any change of a weir or a bridge](any-weir-counted-as-another-notch.md)
- [Gridded wind with another past got no note](gridded-wind-had-no-history.md)
- [Reordered weirs lost a breach's slow fall](reordered-weirs-lost-a-breachs-pace.md)
