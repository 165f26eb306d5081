# A change of node count with too few machines was `stalled`, and named no tile

**Found by** the model that made the fixes to recovery. No tile is missing there: the old save is whole, and only the new one lacks a machine.

**Fix.** It shows as `recovering`, as every reshard does, with the lack of machines as its error. It still fails after the stall timeout, with its old save.

**Test.** `a_reshard_with_too_few_machines_waits_and_then_fails_with_its_old_save` joins the expected failure with the story that had demanded `stalled`.
