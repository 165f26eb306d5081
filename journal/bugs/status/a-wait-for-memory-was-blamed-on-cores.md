# A wait for memory was blamed on cores

Found by a model using the page. With the memory full, a flood with no given size "needs its share of the cores, and 3 are free".

`lack` said that of every run whose size is open. It now first asks whether any machine with free cores has the memory for the run's smallest node.

**Test:** `a_run_with_no_size_is_told_that_it_lacks_memory`.
