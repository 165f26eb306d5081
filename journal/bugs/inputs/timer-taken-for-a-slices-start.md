# A model's timer was taken for a slice's start

Found by a model testing the clients. A correct script was refused for `self.start`, a time that no kernel used, since its `init` read `block[0].start`.

**Cause.** Attributes were followed by their names alone.

**Fix.** The search keeps the names under which it meets each object: variables, attributes, and its methods' first parameters. If every use of those at once takes some other attribute, the object goes nowhere else, and no
code can read this one. If it is passed, returned or wrapped, or the code looks up names in text, the attribute is compared as before.

Saves of 0.4.0 have such an attribute in their hash. The walk keeps that hash beside its own, and accepts either.

**Tests:** `test_so_may_the_timer_of_a_model_whose_method_takes_a_slices_start` and its neighbours in `test_look_alikes.py`, with 13 ways to read the timer that are still refused, and
`a_save_whose_hash_took_in_an_unread_value_is_accepted`.
