//! Tells from the kernel's counters whether a connection has to resend much of what it sends.

use std::os::fd::{AsFd, AsRawFd};

/// In Linux's `struct tcp_info`, the 32-bit words of `tcpi_total_retrans` and `tcpi_data_segs_out`.
const RESENT: usize = 25;
const SENT: usize = 39;
/// Each look keeps this much of the counts before it.
const DECAY: f32 = 0.8;
/// A healthy link that is full may resend a hundredth, and a few segments may be chance.
const LOSSY_FROM: f32 = 0.08;
const FEWEST_RESENT: f32 = 5.0;

#[derive(Default)]
pub struct LossMeter {
    /// The segments resent and sent in all, at the last look, and lately.
    totals: [u32; 2],
    recent: [f32; 2],
    is_lossy: bool,
}

impl LossMeter {
    /// Call it about once a second. Returns whether the connection is lossy, if that has changed.
    pub fn look(&mut self, socket: impl AsFd) -> Option<bool> {
        self.note(segments(socket)?)
    }

    fn note(&mut self, totals: [u32; 2]) -> Option<bool> {
        let before = std::mem::replace(&mut self.totals, totals);
        self.recent = [0, 1].map(|i| self.recent[i] * DECAY + totals[i].wrapping_sub(before[i]) as f32);
        let [resent, sent] = self.recent;
        let is_lossy = resent >= FEWEST_RESENT && resent >= sent * LOSSY_FROM;
        (std::mem::replace(&mut self.is_lossy, is_lossy) != is_lossy).then_some(is_lossy)
    }
}

/// How many segments a connection has resent, and how many with data it has sent.
fn segments(socket: impl AsFd) -> Option<[u32; 2]> {
    let mut info = [0_u32; SENT + 1];
    let (socket, mut length) = (socket.as_fd().as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes, which `info` has.
    let status =
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut length) };
    (status == 0 && length as usize == size_of_val(&info)).then_some([info[RESENT], info[SENT]])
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
        let [resent, sent] = segments(&near).unwrap();
        assert_eq!(sent - resent, 7);
    }

    #[test]
    fn a_link_is_lossy_while_it_resends_a_tenth_but_not_a_fiftieth() {
        let mut meter = LossMeter::default();
        let looks = [[3, 10], [200, 10_000], [2200, 20_000]];
        assert_eq!(looks.map(|totals| meter.note(totals)), [None, None, Some(true)]);
        assert_eq!((3..9).find_map(|look| meter.note([2200, look * 10_000])), Some(false));
    }
}
