use ledgerline_flood_io::Result;

use crate::{Folder, assert_refused};

fn discharge(csv: impl AsRef<[u8]>) -> Result<Vec<(f64, f64)>> {
    let scenario = Folder::new().with("q.csv", csv).scenario("[[inflow]]\nx = 105\ny = 205\nm3_s = 'q.csv'")?;
    Ok(scenario.inflows[0].m3_s.points().to_vec())
}

#[test]
fn series_as_people_and_spreadsheets_save_them() {
    let expected = [(0.0, 0.0), (1800.0, 1250.75), (7200.0, 3.0)];
    for csv in [
        "time_s,m3_s\n0,0\n1800,1250.75\n7200,3\n",
        "0,0\n1800,1250.75\n7200,3",
        "  0   0\n1800  1250.75\n7.2e3 3\n",
        "\u{feff}Time (s), Flow (m³/s)\r\n0, 0\r\n\r\n1800, 1250.75\r\n  \r\n7200, 3\r\n,\r\n",
        "time_s\tm3_s\r0\t0\r1800\t1250.75\r7200\t3\r",
        "sep=;\ntime_s;m3_s;\n0;0;\n1.800;1.250,75;\n7.200;3;\n",
        "time_s;m3_s\n0;0\n1\u{a0}800;1\u{a0}250,75\n7200;3\n",
        "\"time_s\",\"m3_s\"\n\"0\",\"0\"\n\"1,800\",\"1,250.75\"\n\"7200\",\"3\"\n",
        "Flood of 1997,\nStation,12340500\n,\nM3_S,note,TIME_S\n0,dry,0\n1250.75,\"peak, at 3\",1800\n3,,7200\n",
        "time,discharge\nhours,m3/s\n0,0\n0.5,1250.75\n2,3\n",
        "# Exported 2020-01-01, by hand\n# time_min,flow_cfs,flow_cms\n0,0,0\n30,44170,1250.75\n120,106,3\n",
    ] {
        assert_eq!(discharge(csv).unwrap(), expected, "{csv}");
    }
    let unicode_text = "\u{feff}time_s\tm3_s\r\n0\t0\r\n1800\t1250.75\r\n7200\t3\r\n".encode_utf16();
    assert_eq!(discharge(unicode_text.flat_map(u16::to_le_bytes).collect::<Vec<u8>>()).unwrap(), expected);
    assert_eq!(discharge(b"time (s),Q (m\xb3/s)\n0,0\n1800,1250.75\n7200,3\n").unwrap(), expected);
}

#[test]
fn what_is_ambiguous_or_wrong_is_refused_by_line() {
    for (csv, words) in [
        ("", "no rows of numbers"),
        ("PK\u{3}\u{4}\u{14}", "Save the sheet as CSV"),
        ("time_s,m3_s\n", "no rows of numbers"),
        ("time_s;m3_s\n0;0\n600;1.250\n", "line 3: m3_s: `1.250` could be 1.25 or 1250"),
        ("time_s,m3_s\n0,0\n600,\"1,250\"\n", "line 3: m3_s: `1,250` could be 1250 or 1.25"),
        ("time_s;m3_s\n0;0.5\n600;1,5\n", "line 3: m3_s: `1,5` has another decimal mark"),
        ("time_s,m3_s\n0,0\n600,12,5\n", "line 3: 3 cells where 2 are expected"),
        ("time_s,m3_s\n\n\n0,n/a\n600,1\n", "line 4: m3_s: `n/a` is not a number"),
        ("0,n/a\n600,1\n", "line 1: m3_s: `n/a` is not a number"),
        ("time_s,m3_s\n0,\n600,1\n", "line 2: m3_s: the cell is empty"),
        ("m3_s,time_s\n1,0\n#N/A,300\n2,600\n", "line 3: m3_s: `#N/A` is not a number"),
        ("time_s,m3_s\n00:00,1\n00:10,2\n", "line 2: the time: `00:00` is not a number"),
        ("time_s,flow_cfs\n0,0\n", "line 1: can't tell the columns or their units"),
        ("time,flow\ns,l/s\n0,0\n", "line 2: can't tell the columns or their units from `s, l/s`"),
        ("day,hour,flow\n1,0,5\n1,1,6\n", "line 1: can't tell the columns or their units"),
        ("Stunden;Abfluss\n0;0\n", "line 1: can't tell the columns or their units"),
        ("# hours,cfs\n0,0\n", "line 1: can't tell the columns or their units"),
        ("time_s,m3_s\n600,0\n0,1\n", "line 3: `m3_s` has the time 0 s after 600 s"),
        ("time_s,m3_s\n0,-9999\n", "line 2: `m3_s` is -9999 at 0 s"),
    ] {
        assert_refused(discharge(csv), words);
    }
}
