"""`report.json` is empty, cut short or another program's. `ll.flood.load` must say which file is damaged. The control
is sound.
"""

import ledgerline as ll
from kit import CONTROL, main, plain, solved


def test(root):
    out = solved(root, "out", plain(root) + "duration_s = 60\nrain_mm_h = 50\n")
    sound, unclear = (out / "report.json").read_bytes(), []
    for content in [sound] if CONTROL else [b"", sound[:512], b"{}", b"[]"]:
        (out / "report.json").write_bytes(content)
        try:
            ll.flood.load(out)
            unclear += [] if CONTROL else ["it passes"]
        except Exception as error:
            if CONTROL or ("report.json" not in str(error) and str(out) not in str(error)):
                unclear.append(f"{type(error).__name__}: {error}")
    return bool(unclear), "; ".join(unclear) or "no error was unclear"


main(test)
