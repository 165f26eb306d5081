# `each` turned times into whole numbers

**Found by** a model testing the Python client. 0.4.0 had it too.

**How it showed.** With `ll.each(index.values)` a kernel got nanoseconds as an `int`. `times == when` was false everywhere, and the rain was 0.

**Cause.** `each` gives an array's items by `tolist`, which makes an `int` of a time that Python has no type for: one in nanoseconds, or a span in months.

**Fix.** Such an array's items stay NumPy's, also in records. Other times stay Python's `date`, `datetime` and `timedelta`, which are right, and on which scripts for 0.4.0 may count.

**Test:** `test_each_gives_times_as_times`.

**Cost.** A stopped run of 0.4.0 with such an argument has another list, and does not resume.
