# `resume` trusted holders that had just died

**Found by** the checks: `repair::a_save_is_copied_although_its_program_no_longer_starts` failed now and then. It looked like a lost save.

**How it showed.** The test destroys one machine, waits for the save's new copy, destroys a second and resumes at once. Sometimes the run then failed for want of its program.

**Cause.** The save was whole. The two machines had also been the only holders of an input, which `resume` is meant to send again. But it sent only files whose holders were all
*known* to be lost, and a machine that has just died counts as up until its silence is over. So the request was accepted, nothing was sent, and the run waited for a file that nobody had.
A sister test had met this before, and had been made to wait until the loss was logged. That hid the bug.

**Fix.** The leader dials the holders, and asks for each file of which none answers (`without_answering_holder`). Sending a file needlessly costs only time.

| option | why not |
| --- | --- |
| Answer "later" until every machine is up or lost | It ties `resume` to `--silence`, and to machines that have nothing to do with the run |
| Have each holder confirm the file | A confirmation reads the file through, which takes minutes for a large terrain |

**Still open.** A model testing this fix found that a holder may answer and yet have a rotten copy. If all do, the run fails once, and only the next `resume` sends the file.

**Cost.** A `resume` takes one second more if a holder is dead, and eleven if one is frozen.

**Test.** `chunks::resume_sends_an_input_again_whose_holders_are_not_yet_known_to_be_lost` sets a silence of 900 s, so the loss is never known in time. It failed before the fix.
The sister test no longer waits for the log.
