# A second flow in a package was dropped

**Found by** a model testing the Python client. A script called `spin_up()` and `storm()` from a package outside its folder. The run completed with the spin-up's result.

**Cause.** A script ends with its flow unless its source shows that another may follow, and only the files on the stack or in the script's folder were read.

**Fix.** All loaded modules of the script's own packages are read, wherever they are, and those of installed packages that led to the flow or hold `ledgerline` or `Flow`. A later
import of any such package, or of one that is not installed, counts as doubt.

Doubting every later call into unread source was rejected. The script then goes on before its results exist, so each one that ends by loading and plotting them would fail.

**Tests:** the first two in `python/tests/test_whole_script.py`. **What is left:** an installed package, other than the first flow's, that reaches Ledgerline only by a later import.
