# Bugs: the solver

- [A bank let water out of a valley that enters the terrain](banks-opened-valleys-that-enter.md)
- [A bore is too high along a slanting wall](a-bore-is-too-high-at-a-slanting-wall.md)
- [A breach at a bank's corner passed too little](breach-at-a-corner.md)
- [A breach by level started too soon, or never](a-breach-misread-its-level.md)
- [A breach cut its bank at time 0](breach-cut-its-bank-at-time-0.md)
- [A breach opened the levee beside it](a-breach-opened-the-levee-beside-it.md)
- [A breach razed the next dike](a-breach-razed-the-next-dike.md)
- [A bridge passes more than the published law](a-bridge-passes-more-than-the-published-law.md)
- [A bridge's span was rounded to whole cells](a-bridges-span-was-rounded-to-cells.md)
- [A continued sub-grid run lost its speeds](a-continued-subgrid-run-lost-its-speeds.md)
- [A culvert got only the part of its ditch that was in one sub-grid cell](a-culvert-got-half-its-ditch.md)
- [A culvert in a ditch was refused for cutting a bank](a-culvert-in-a-ditch-was-refused.md)
- [A culvert's two ends cut through its dike](a-culverts-ends-cut-through-its-dike.md)
- [A drowned bank that goes at once splashes](a-drowned-bank-splashes.md)
- [A drowned weir at a slant dammed a river](slanting-drowned-weir-dams-a-river.md)
- [A false alarm failed a flood](false-alarm-fails-a-flood.md)
- [A film on soaking ground peaked by the length of a step](a-film-on-soaking-ground.md)
- [A free outlet latched shut](free-outlet-latches-shut.md)
- [A front at a patch's side was mapped at 1,000 m/s](a-front-at-a-patchs-side-had-1000-m-s.md)
- [A gap in a thin wall was many times as wide in sub-grid cells](a-gap-in-a-thin-subgrid-wall-was-too-wide.md)
- [A hair between a road and its bridge opened a whole cell](a-hair-beside-a-bridge-leaked.md)
- [A level feeds a chute too much or too little](a-level-feeds-a-chute-wrongly.md)
- [A level held polders and rivers' flanks](a-level-held-polders-and-flanks.md)
- [A level missed a hidden bay, and flooded a polder through a notch](a-level-missed-a-bay-and-held-a-notch.md)
- [A level poured in behind its dike, and missed a bay](a-level-poured-in-behind-its-dike.md)
- [A long culvert under a small head carried too little](long-culvert-under-a-small-head.md)
- [A low wave in deep water stood still](a-low-wave-in-deep-water-stood-still.md)
- [A pond left by its valley's upper end](a-pond-left-by-its-valleys-upper-end.md)
- [A river between two levels was advised to leave sideways](advice-for-two-levels-opened-a-flank.md)
- [A river that left at a slant was drawn down](slanting-river-drawn-down-at-its-outlet.md)
- [A river's wall dammed other valleys](guessed-walls-dam-other-valleys.md)
- [A sea wall in a level's sub-grid cells vanished when it was topped](a-topped-sea-wall-vanished.md)
- [A section along a tidal edge read zero](section-on-a-held-edge-reads-zero.md)
- [A slanting crest passed far more than critical flow](slanting-crests-passed-too-much.md)
- [A still sea drove a current round a pier](a-still-sea-drove-a-current.md)
- [A stream made its pond slosh](a-stream-made-its-pond-slosh.md)
- [A sub-grid bridge had the opening of its faces](a-subgrid-bridge-opens-at-its-faces.md)
- [A sub-grid channel at a slant was too deep](a-subgrid-channel-at-a-slant-was-too-deep.md)
- [A sub-grid hazard fell as the run went on](a-subgrid-hazard-fell-as-the-run-went-on.md)
- [A sub-grid outlet at a slant dammed its river](a-subgrid-outlet-at-a-slant-dammed-its-river.md)
- [A sub-grid snapshot is deeper than the greatest depth](a-subgrid-snapshot-is-deeper-than-the-maximum.md)
- [A tide got behind the levee that it ended on](a-tide-got-behind-its-levee.md)
- [A valley's own side was taken for another valley](a-valleys-side-taken-for-another.md)
- [An ensemble's levels stood on the first member's ground](ensemble-levels-on-the-first-members-ground.md)
- [An inflow entered a slanting chute from rest](an-inflow-entered-a-slanting-chute-from-rest.md)
- [An inflow's line flooded the plain beside a fast river](an-inflow-line-flooded-its-plain.md)
- [Bridges at a slant passed less than their law](slanting-bridges-passed-too-little.md)
- [Buried bridges and weirs were accepted in sub-grid cells](buried-structures-passed-in-subgrid-cells.md)
- [Drowned steps and steep banks braked a channel](drowned-steps-braked-a-channel.md)
- [Flood walls that were weirs dammed a slanting channel](flood-walls-as-weirs-dammed-a-channel.md)
- [Free edges had walls and openings in the wrong places](walls-and-openings-in-the-wrong-places.md)
- [Hidden water gave a puddle 34 m/s](hidden-water-quickened-a-puddle.md)
- [Horton's infiltration never reached its final rate](horton-never-reaches-its-final-rate.md)
- [Jets drove themselves in slits and behind steps](jets-in-slits-and-behind-steps.md)
- [Land behind a low wall was taken for a berm](land-behind-a-wall-was-a-berm.md)
- [Large maps were rounded unasked](large-maps-rounded-unasked.md)
- [Light steps dammed a surge](light-steps-dammed-a-surge.md)
- [Long steps raised a shower's peak by 28%](long-steps-raise-peaks.md)
- [Rain just over the film peaked by the length of a step](rain-just-over-the-film.md)
- [Rain ponded in narrow gullies beside a river's mouth](rain-ponded-in-narrow-gullies.md)
- [Redone steps had no bound, and a sewer's surge redid them all](redone-steps-had-no-bound.md)
- [Ripples of three steps grew over uneven beds](ripples-of-three-steps.md)
- [Roll waves are as high as the step and the cell let them grow](roll-waves-go-by-the-step.md)
- [Rough ground misled an outlet with no slope](rough-ground-misled-an-outlet.md)
- [Runoff down a bank broke the steps](runoff-down-a-bank-broke-the-steps.md)
- [Speeds beside a slanting wall were mapped far too low](speeds-beside-a-slanting-wall-were-too-low.md)
- [Telling a lake from a river at a free edge](pools-at-free-edges.md)
- [The "wettest member" was not the wettest](the-wettest-member-was-not.md)
- [The new rules for edges misfired](first-rules-for-edges-misfired.md)
- [The search for water's ways took a breach too far and too early](a-breach-opened-all-of-its-weir.md)
- [The speed beside a thin wall contradicted the hazard](the-speed-beside-a-thin-wall-was-too-low.md)
- [The wind's north was that of the terrain's middle](the-winds-north-was-the-middles.md)
- [Thin walls narrowed a sub-grid channel](thin-walls-narrowed-a-subgrid-channel.md)
- [Three kinds of cut-out building still let water out](buildings-that-let-water-out.md)
- [Waves grew in a plain river](unstable-uniform-river.md)
