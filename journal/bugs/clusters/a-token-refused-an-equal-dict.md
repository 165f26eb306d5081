# A token refused an equal dict

Found by a model testing the Python client.

A repeated call was refused as another job if its keys had another order, or one array had become two copies.

**Cause.** The job was named by its text, and arrays were told apart by identity.

**Fix.** Keys are sorted, except in `matrix` and `reduce`, whose order counts. Equal arrays are one file.

`120.0` still differs from `120`, since the two can give a member different names.

**Cost.** A dict that 0.7.0 submitted has another text now, so its token refuses the repeat.

**Test.** `test_a_token_knows_an_equal_dict`.
