//! Tells from the kernel's counters whether a connection has to resend much of what it sends.

use std::os::fd::{AsFd, AsRawFd};

/// In Linux's `struct tcp_info`, the 32-bit words of `tcpi_total_retrans`, `tcpi_data_segs_out` and `tcpi_dsack_dups`.
const RESENT: usize = 25;
const SENT: usize = 39;
const DUPLICATES: usize = 54;
/// Each look keeps this much of the counts before it.
const DECAY: f32 = 0.8;
/// A healthy link that is full may resend a hundredth, and a few segments may be chance.
const LOSSY_FROM: f32 = 0.08;
const FEWEST_RESENT: f32 = 5.0;

#[derive(Default)]
pub struct LossMeter {
    /// The segments lost and sent in all, at the last look, and lately.
    totals: [u32; 2],
    recent: [f32; 2],
    is_lossy: bool,
}

impl LossMeter {
    /// Call it about once a second. Returns whether the connection is lossy, if that has changed.
    pub fn look(&mut self, socket: impl AsFd) -> Option<bool> {
        self.note(lost_and_sent(&counters(socket)?))
    }

    fn note(&mut self, totals: [u32; 2]) -> Option<bool> {
        let before = std::mem::replace(&mut self.totals, totals);
        self.recent = [0, 1].map(|i| self.recent[i] * DECAY + totals[i].wrapping_sub(before[i]).cast_signed() as f32);
        let [resent, sent] = self.recent;
        let is_lossy = resent >= FEWEST_RESENT && resent >= sent * LOSSY_FROM;
        (std::mem::replace(&mut self.is_lossy, is_lossy) != is_lossy).then_some(is_lossy)
    }
}

type Counters = [u32; DUPLICATES + 1];

/// How many segments a connection has had to resend, and how many with data it has sent. TCP also resends one whose
/// acknowledgement is only late, as on a quiet link to a busy peer. The peer then says that it has had it twice.
fn lost_and_sent(counters: &Counters) -> [u32; 2] {
    [counters[RESENT].wrapping_sub(counters[DUPLICATES]), counters[SENT]]
}

/// Those that an old kernel lacks are 0.
fn counters(socket: impl AsFd) -> Option<Counters> {
    let mut info: Counters = [0; _];
    let (socket, mut length) = (socket.as_fd().as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes, which `info` has.
    let status =
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut length) };
    (status == 0 && length as usize > SENT * size_of::<u32>()).then_some(info)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn the_kernel_counts_each_segment_sent() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (mut near, mut far) =
            (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0);
        for _ in 0..7 {
            near.write_all(&[1]).unwrap();
            far.read_exact(&mut [0]).unwrap();
        }
        let counters = counters(&near).unwrap();
        assert_eq!(counters[SENT] - counters[RESENT], 7);
    }

    #[test]
    fn segments_that_arrive_twice_are_no_loss() {
        let mut meter = LossMeter::default();
        let looks = [[5, 4, 40], [12, 12, 80], [30, 12, 120]].map(|[resent, duplicates, sent]| {
            let mut counters: Counters = [0; _];
            (counters[RESENT], counters[DUPLICATES], counters[SENT]) = (resent, duplicates, sent);
            meter.note(lost_and_sent(&counters))
        });
        assert_eq!(looks, [None, None, Some(true)]);
    }

    #[test]
    fn a_link_is_lossy_while_it_resends_a_tenth_but_not_a_fiftieth() {
        let mut meter = LossMeter::default();
        let looks = [[3, 10], [200, 10_000], [2200, 20_000]];
        assert_eq!(looks.map(|totals| meter.note(totals)), [None, None, Some(true)]);
        assert_eq!((3..9).find_map(|look| meter.note([2200, look * 10_000])), Some(false));
    }
}
