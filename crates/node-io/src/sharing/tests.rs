//! Both ends of a connection, in one process.

use super::*;

const MIB: usize = 1 << 20;
const TOKEN: Token = 3;

fn loans(budget: usize) -> Loans {
    let arena = Arena::for_process(1 << 30).expect("Linux has files in memory");
    arena.activate();
    let mut loans = Loans::new(Some(arena), budget as u64, || ());
    loans.open(TOKEN, arena.address());
    loans
}

fn tile(byte: u8) -> Arc<Buffer> {
    let mut buffer = Buffer::lendable(3 * MIB, 0).expect("Linux 6.1 or later has huge pages for it");
    buffer.bytes_mut().fill(byte);
    Arc::new(buffer)
}

fn is_all(buffer: &Buffer, byte: u8) -> bool {
    buffer.bytes().len() == 3 * MIB && buffer.bytes().iter().all(|&found| found == byte)
}

/// One test, since what a process's pool hands out depends on what else is going on in it.
#[test]
fn a_loan_keeps_its_bytes_whatever_either_end_does() {
    let (mut owner, mut reader) = (loans(7 * MIB), loans(0));
    let mut version = tile(1);
    let mut lend = |owner: &mut Loans, version: &Arc<Buffer>| {
        owner.lend(TOKEN, version).map(|loan| reader.borrow(TOKEN, loan, 9).unwrap())
    };
    assert!(lend(&mut owner, &Arc::new(Buffer::zeros(MIB, 0))).is_none());
    let (kept, mut changed) = (lend(&mut owner, &version).unwrap(), lend(&mut owner, &version).unwrap());
    assert!(lend(&mut owner, &version).is_none(), "it is past the budget");

    changed.bytes_mut().fill(2);
    assert!(is_all(&version, 1) && changed.stamp() == 9);
    Arc::make_mut(&mut version).bytes_mut().fill(3);
    let version = tile(3);
    let returned = reader.take_finished();
    assert_eq!(returned, [(TOKEN, 1)]);
    owner.returned(TOKEN, 1).unwrap();
    assert!(owner.returned(TOKEN, 1).is_err());

    // The owner can't know when the reader notices a broken link.
    owner.close(TOKEN);
    owner.collect_orphans();
    let _others = [tile(4), tile(5)];
    assert!(is_all(&kept, 1));
    reader.neighbours[&TOKEN].borrowed[&0].upgrade().unwrap().detach();
    owner.orphans[0].0 = u32::MAX;
    owner.collect_orphans();
    let _reused = tile(6);
    assert!(is_all(&kept, 1) && owner.budget == 7 * MIB as u64);

    // The next connection with this token must not hear of the last one's loans.
    let address = reader.neighbours[&TOKEN].address;
    reader.close(TOKEN);
    reader.open(TOKEN, address);
    owner.open(TOKEN, address);
    let _new = reader.borrow(TOKEN, owner.lend(TOKEN, &version).unwrap(), 0).unwrap();
    drop(kept);
    assert_eq!(reader.take_finished(), []);

    // SAFETY: the child only writes to memory and exits.
    let child = unsafe { libc::fork() };
    if child == 0 {
        // SAFETY: the child has no other thread to read it.
        unsafe {
            version.bytes().as_ptr().cast_mut().write_volatile(7);
            libc::_exit(0);
        }
    }
    let mut status = -1;
    // SAFETY: `status` is valid to write.
    unsafe { libc::waitpid(child, &raw mut status, 0) };
    assert!(status == 0 && is_all(&version, 3), "a forked child's write reached its parent");
}
