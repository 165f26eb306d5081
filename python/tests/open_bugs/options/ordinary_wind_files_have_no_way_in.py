"""Three usual forms of wind. Each is refused, and the printed advice is refused too."""

from pathlib import Path

import numpy as np
import xarray
from kit import CONTROL, Refused, air, flood, hours, lake, main, tilt


def test():
    keys, refused = lake(), []
    air(
        "all.nc",
        np.arange(8, 10.1, 0.25),
        np.arange(46, 44, -0.25),
        hours(0, 4),
        u10=lambda *_: 20,
        v10=lambda *_: 0,
        msl=lambda *_: 101_300,
    )
    whole = xarray.load_dataset("all.nc")
    whole[["u10"]].to_netcdf("u.nc"), whole[["v10"]].to_netcdf("v.nc")
    whole.assign({name: whole[name].expand_dims(height=[10.0, 80.0], axis=1) for name in ("u10", "v10")}).to_netcdf(
        "heights.nc"
    )
    Path("tens.csv").write_text(
        "Date,Wind Dir (10s deg)\n" + "".join(f"2024-05-01 0{hour}:00,27\n" for hour in range(4))
    )
    names = 'east = "u10", north = "v10"'
    cases = [
        ("a file for each variable", f'files = ["u.nc", "v.nc"], {names}'),
        (
            "wind at two heights beside pressure",
            f'file = "heights.nc", {names}, pressure = "msl", select = {{ height = 0 }}',
        ),
        (
            "bearings in tens of degrees",
            'speed_m_s = 20, from_deg = { file = "tens.csv", column = "Wind Dir (10s deg)", unit = "10 deg" }',
        ),
    ]
    for case, wind in [("one file", f'file = "all.nc", {names}')] if CONTROL else cases:
        try:
            flood("out", keys + f"wind = {{ {wind} }}\n")
            refused += [f"{case}: misread"] * int(abs(tilt("out") - 0.203) > 0.006)
        except Refused as error:
            refused.append(f"{case}: {str(error)[:110]}")
    return bool(refused), " | ".join(refused) or "each is read"


main(test)
