# One gate for removal

**Problem.** Two bugs lost the last copy of confirmed work. [An age](bugs/stores/an-age-deleted-unstored-results.md) went past the check that `rm` had, and
[a found save](bugs/stores/a-found-save-was-not-owed.md) counted as not owed. The rule was spread over four files of the leader, and no test could run it without a cluster.

| option | verdict |
| --- | --- |
| Add the check to the age | Mends one caller. The next would forget it too |
| Let the registry refuse the edit | The strongest, but it changes what an edit does, so voters of 0.7.0 would disagree |
| A pure function that gives a permit, which the edit needs | Chosen. The permit has the bytes of a run's number, so no message changes, and the compiler finds every caller |

`Run::debt` says what the store lacks. Uploads, notices, `wait` and `cancel` go by it. `Registry::may_remove` adds the reason: an age, a request, or force. `rm`, the age and a repeated `submit` go by that.

**The test** walks 2,000 random lives of 60 steps: commits, found saves, failures, giving way, resumes, uploads, completions from packing lists, ages and lost work.
A model beside it knows what the user was told and what the store holds. Its uploads happen only when the registry says that one is owed, so a debt that is overlooked shows.

**A drain does not ask the gate,** though the review proposed that. A drain lets a machine go only once everything on it has its copies on other machines, whatever a store has.
That is the stricter rule, and it needs the leader's proofs of copies, which the registry lacks. Files still go by `deletion.rs`, on the evidence of a committed removal.

**A wrong guess.** A run that must fetch seemed never to have more than its store. One that a packing list completes meanwhile has.
