use super::*;

/// One letter for each voter, of which the first is asking: `p` proven, `v` vouched for, `d` in doubt, `u` unsound,
/// `e` emptied, `-` silent. A `?` at the end is a silent seed.
fn answers(letters: &str) -> Answers {
    let address = Member::default().address;
    let summary = |(machine, letter)| {
        let (id, trust) = match letter {
            'p' => (machine, Trust::Proven),
            'e' => (machine + 100, Trust::Proven),
            'v' => (machine, Trust::Vouched),
            'd' => (machine, Trust::InDoubt),
            'u' => (machine, Trust::Unsound),
            _ => return None,
        };
        Some((machine, (address, Summary { machine, id, trust, ..Summary::default() })))
    };
    let heard: BTreeMap<_, _> = (0..).zip(letters.chars()).filter_map(summary).collect();
    let voters = 0..letters.trim_end_matches('?').len() as u64;
    let nodes: BTreeMap<_, _> = voters.map(|id| (id, Member { id, address })).collect();
    let silent = vec![address.to_string(); letters.matches(['-', '?']).count()];
    Answers { own: heard[&0].1.clone(), heard, membership: Membership::new(None, nodes.into()), silent, owed: None }
}

fn verdict_on(answers: &Answers) -> Verdict {
    answers.verdict(false, answers.show_a_power_cut())
}

#[test]
fn no_majority_rests_on_disks_that_may_be_old() {
    let cases: [(Verdict, &[&str]); 6] = [
        (Verdict::KeepId(Duration::ZERO), &["upp", "uup", "ddd", "ddd?", "dde", "de"]),
        (Verdict::KeepId(LISTEN), &["d", "v?"]),
        (Verdict::KeepId(GRACE), &["u", "vp-", "vv-", "vvvd-", "vppd-", "dddd-", "uddd-", "dddu-", "vddd-"]),
        (Verdict::NewId, &["uppp-", "dppp-"]),
        (Verdict::Wait, &["d?", "dde?", "d--", "up-", "dp-", "dd-", "de-", "upp--", "dpp--", "uupp-", "uudd-"]),
        (Verdict::Wait, &["dddp-", "ddpp-", "ddde-", "ddd--", "ud-"]),
    ];
    for (verdict, all) in cases {
        all.iter().for_each(|letters| assert_eq!(verdict_on(&answers(letters)), verdict, "{letters}"));
    }
}

#[test]
fn an_empty_disk_stands_in_only_for_a_majority_that_is_gone_for_good() {
    for letters in ["epp", "ep-", "e-", "eeppp", "eeep-", "pe"] {
        assert_eq!(answers(letters).vacancy(), None, "{letters}");
    }
    for (letters, is_safe) in [("ep", true), ("eepp", true), ("eep", false), ("eeepp", false)] {
        assert_eq!(answers(letters).vacancy(), Some(Vacancy { id: 0, is_safe }), "{letters}");
    }
}

/// Every word of this length.
fn words(letters: &str, length: usize) -> Vec<String> {
    let longer = |words: Vec<String>, _| {
        Vec::from_iter(words.iter().flat_map(|word| letters.chars().map(move |letter| format!("{word}{letter}"))))
    };
    (0..length).fold(vec![String::new()], longer)
}

/// Whether some majority of `voters` may have committed an entry that no disk which answers still has, if this many of
/// the disks in doubt are old images. Sets of machines are bit masks.
fn can_lose_a_commit(letters: &str, voters: u32, images: u32) -> bool {
    let with = |wanted| letters.char_indices().filter(|it| it.1 == wanted).fold(0, |set, (id, _)| set | 1 << id);
    let subsets = |of: u32| (0..=of).filter(move |set| set & !of == 0);
    let (proven, in_doubt): (u32, u32) = (with('p'), with('d'));
    let mut majorities = subsets(voters).filter(|holders| 2 * holders.count_ones() > voters.count_ones());
    majorities.any(|holders| {
        subsets(in_doubt).filter(|old| old.count_ones() <= images).any(|old| holders & (proven | in_doubt & !old) == 0)
    })
}

/// It tries every count of voters and every change between counts, with every state of each disk, every majority that
/// may hold a commit, and every choice of old images. A commit that the newest membership among the answers doesn't
/// know of, even a later change of voters, is on a majority of one of that membership's sets.
#[test]
fn whoever_goes_on_without_a_silent_voter_has_heard_a_holder_of_every_commit() {
    let steady = (2..=5).map(|count| vec![(1_u32 << count) - 1]);
    let changes = [[0b1, 0b11], [0b11, 0b111], [0b111, 0b1110], [0b111, 0b11111], [0b11111, 0b111110]];
    let mut unaided = Vec::new();
    for sets in steady.chain(changes.map(Vec::from)) {
        let machines = sets.iter().fold(0, |all, set| all | set).count_ones() as usize;
        let ids = |set: &u32| BTreeSet::from_iter((0..machines as u64).filter(|id| set >> id & 1 == 1));
        let is_to_be_judged = |word: &String| word.contains('-') && word.starts_with(['d', 'u']);
        for letters in words("pdue-", machines).into_iter().filter(is_to_be_judged) {
            let mut answers = answers(&letters);
            let nodes = BTreeMap::from_iter(answers.membership.nodes().map(|(&id, &member)| (id, member)));
            let joint = openraft::Membership::new(sets.iter().map(ids).collect(), nodes).unwrap();
            answers.membership = Membership::new(None, joint);
            let is_safe = |images| sets.iter().all(|&voters| !can_lose_a_commit(&letters, voters, images));
            if answers.verdict(false, false) != Verdict::Wait {
                assert!(is_safe(u32::MAX), "{letters} of {sets:?}");
            }
            // A member remembers a power cut, so any answers may follow one.
            if answers.verdict(false, true) != Verdict::Wait {
                assert!(is_safe(u32::from(!letters.contains('u'))), "{letters} of {sets:?}, after a power cut");
            }
            if letters.chars().all(|it| matches!(it, 'd' | '-')) {
                assert_eq!(verdict_on(&answers) != Verdict::Wait, is_safe(1), "{letters} of {sets:?} waits in vain");
                unaided.extend((is_safe(1) && sets.len() == 1).then(|| (machines, letters.matches('d').count())));
            }
        }
    }
    unaided.dedup();
    assert_eq!(unaided, [(4, 3), (5, 4)]);
}
