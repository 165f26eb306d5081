"""A forecast goes on from now, and its gauge's record ends now. One longer run takes the same record."""

from pathlib import Path

from kit import CONTROL, FLAT, TIDE, Refused, flat, flood, main, point, rows


def test():
    flat()
    count = 14 if CONTROL else 13
    Path("seen.csv").write_text(
        "Date,Level (m)\n"
        + "".join(f"2024-05-01 {at // 12:02}:{at % 12 * 5:02},{100 + at / 10}\n" for at in range(count))
    )
    keys = (
        FLAT
        + "start = 2024-05-01T00:00:00Z\noutput_every_s = 300\n"
        + TIDE
        + f'[[gauge]]\nname = "g"\n{point(305, 205)}observed = "seen.csv"\n'
    )
    flood("whole", "duration_s = 7200\n" + keys)
    flood("past", "duration_s = 3600\nkeep_state = true\n" + keys)
    try:
        flood("forecast", 'duration_s = 7200\ncontinue_from = "past"\n' + keys)
    except Refused as error:
        return True, str(error)
    same = rows("forecast/fit.csv") == rows("whole/fit.csv")
    return not same, f"its fit.csv is {'that' if same else 'not that'} of one longer run"


main(test)
