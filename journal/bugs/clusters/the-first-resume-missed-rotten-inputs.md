# The first `resume` did not send a rotten input again

**Found by** a model testing inputs. Every copy of a stopped run's input had rotted, and the run failed once more before `resume` sent the file.

**Cause.** The leader asked only whether a holder answered. **Fix.** `without_sound_copy` has the holders read each file, and mend it if they can.

**Test.** `the_first_resume_sends_an_input_again_whose_copies_have_all_rotted`, which was an expected failure. **Cost.** `resume` waits for one reading of the inputs, as `submit` does.

`resume_sends_lost_inputs_again_and_goes_on_from_the_save` demanded that first failure. It now gets it from the admin's `resume`, which sends nothing.
