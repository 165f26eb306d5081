use std::net::TcpListener;
use std::thread;

use super::*;

const DIALER: Identity = Identity { secret: [7; 32], epoch: 3, node: 1, incarnation: 4 };
const ACCEPTOR: Identity = Identity { node: 2, incarnation: 9, ..DIALER };

fn sockets() -> (TcpStream, TcpStream, Peer) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let dialled = TcpStream::connect(address).unwrap();
    (dialled, listener.accept().unwrap().0, Peer { node: ACCEPTOR.node, incarnation: ACCEPTOR.incarnation, address })
}

fn shake(acceptor: Identity, encrypt: bool, is_local: bool) -> (io::Result<Stream>, io::Result<(Hello, Stream)>) {
    let (dialled, accepted, peer) = sockets();
    let answering = thread::spawn(move || answer(&acceptor, accepted, is_local, HANDSHAKE_TIMEOUT));
    (greet(&DIALER, dialled, peer, Purpose::Saves, encrypt), answering.join().unwrap())
}

#[test]
fn a_non_blocking_stream_carries_every_byte() {
    for encrypt in [false, true] {
        let (sender, receiver) = shake(ACCEPTOR, encrypt, true);
        let (mut sender, (hello, mut receiver)) = (sender.unwrap(), receiver.unwrap());
        assert_eq!(hello, Hello { node: 1, incarnation: 4, purpose: Purpose::Saves });
        assert_eq!(sender.is_encrypted(), encrypt);
        sender.socket().set_nonblocking(true).unwrap();
        receiver.socket().set_nonblocking(true).unwrap();
        let sent: Vec<u8> = (0..20_000_000u32).map(|i| (i % 251) as u8).collect();
        let (mut unsent, mut received) = (&sent[..], Vec::new());
        while received.len() < sent.len() {
            while let Ok(taken @ 1..) = sender.write(unsent) {
                unsent = &unsent[taken..];
            }
            assert_eq!(receiver.read_to_end(&mut received).unwrap_err().kind(), ErrorKind::WouldBlock);
        }
        assert!(received == sent);
        drop(sender);
        receiver.socket().set_nonblocking(false).unwrap();
        assert_eq!(receiver.read(&mut [0]).unwrap(), 0);
    }
}

#[test]
fn data_sent_right_after_the_handshake_stays_in_the_socket() {
    for encrypt in [false, true].repeat(20) {
        let (dialled, accepted, peer) = sockets();
        let dialling = thread::spawn(move || {
            greet(&DIALER, dialled, peer, Purpose::Tiles, encrypt).unwrap().write_all(b"early").unwrap();
        });
        let (_, stream) = answer(&ACCEPTOR, accepted, true, HANDSHAKE_TIMEOUT).unwrap();
        dialling.join().unwrap();
        let mut raw = Vec::new();
        stream.socket().read_to_end(&mut raw).unwrap();
        assert!(raw.len() >= 5);
        assert_eq!(raw.windows(5).any(|bytes| bytes == b"early"), !encrypt);
    }
}

#[test]
fn a_wrong_secret_epoch_node_or_incarnation_is_refused() {
    let wrong = [
        Identity { secret: [8; 32], ..ACCEPTOR },
        Identity { epoch: 4, ..ACCEPTOR },
        Identity { node: 3, ..ACCEPTOR },
        Identity { incarnation: 10, ..ACCEPTOR },
    ];
    for (acceptor, encrypt) in wrong.into_iter().flat_map(|acceptor| [(acceptor, false), (acceptor, true)]) {
        let (dialled, accepted) = shake(acceptor, encrypt, true);
        assert!(dialled.is_err());
        assert_eq!(accepted.err().unwrap().kind(), ErrorKind::PermissionDenied);
    }
}

#[test]
fn plain_text_is_refused_off_loopback() {
    let stays = |local: &str, remote: &str| stays_on_machine(local.parse().unwrap(), remote.parse().unwrap());
    assert!(stays("10.0.0.1:1", "[::ffff:10.0.0.1]:2") && stays("127.0.0.1:1", "127.0.0.2:2"));
    assert!(!stays("10.0.0.1:1", "10.0.0.2:1") && !stays("127.0.0.1:1", "10.0.0.2:2"));
    assert_eq!(shake(ACCEPTOR, false, false).1.err().unwrap().kind(), ErrorKind::PermissionDenied);
    assert!(shake(ACCEPTOR, true, false).1.is_ok());
}

#[test]
fn a_repeated_greeting_is_not_enough() {
    for encrypt in [false, true] {
        let (mut dialled, accepted, _) = sockets();
        let answering = thread::spawn(move || answer(&ACCEPTOR, accepted, true, HANDSHAKE_TIMEOUT));
        let hello = Hello { node: 1, incarnation: 4, purpose: Purpose::Tiles };
        let greeting = Greeting { hello, epoch: 3, target: (2, 9), encrypt, nonce: [0; 32] };
        frame::write(&mut dialled, &(&greeting, mac(&DIALER, "greeting", &greeting).unwrap().as_bytes())).unwrap();
        let (_, tag): (Tag, Tag) = frame::read(&mut dialled, HANDSHAKE_FRAME_LIMIT).unwrap();
        if encrypt {
            assert!(secure::connect(&tag, &mut dialled).is_err());
        } else {
            frame::write(&mut dialled, &tag).unwrap();
        }
        drop(dialled);
        assert!(answering.join().unwrap().is_err());
    }
}

#[test]
fn an_acceptor_without_the_secret_is_refused() {
    let (dialled, mut accepted, peer) = sockets();
    frame::write(&mut accepted, &([0u8; 32], [0u8; 32])).unwrap();
    let error = greet(&DIALER, dialled, peer, Purpose::Tiles, false).err().unwrap();
    assert_eq!(error.kind(), ErrorKind::PermissionDenied);
}

#[test]
fn junk_and_silence_end_the_handshake() {
    let cases: [(&[u8], _); 3] = [
        (b"GET / HTTP/1.1\r\n\r\n", ErrorKind::InvalidData),
        (&[frame::VERSION, 255, 255, 255, 255], ErrorKind::InvalidData),
        (b"", ErrorKind::TimedOut),
    ];
    for (junk, kind) in cases {
        let (mut dialled, accepted, _) = sockets();
        dialled.write_all(junk).unwrap();
        assert_eq!(answer(&ACCEPTOR, accepted, true, Duration::from_millis(200)).err().unwrap().kind(), kind);
    }
}

#[test]
fn writing_to_a_dead_peer_raises_no_signal() {
    // SAFETY: the calls only fill `signals` and change this thread's mask, under which a signal stays pending.
    let is_pending = || unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigaddset(&mut signals, libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
        libc::sigpending(&mut signals);
        libc::sigismember(&signals, libc::SIGPIPE) == 1
    };
    for encrypt in [false, true] {
        assert!(!is_pending());
        let mut sender = shake(ACCEPTOR, encrypt, true).0.unwrap();
        while sender.write(b"anyone?").err().is_none_or(|error| error.kind() != ErrorKind::BrokenPipe) {}
        assert!(!is_pending());
    }
}

#[test]
fn messages_keep_the_shapes_of_their_protocol() {
    ledgerline_shapes::assert_kept::<Greeting>("greeting");
}
