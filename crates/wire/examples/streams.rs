//! Times node handshakes and 2 MiB writes on one stream: `streams ADDRESS`.
//!
//! `127.0.0.1` gives plain TCP, and any other address of this machine gives TLS.

use std::io::{self, Read, Write};
use std::net::TcpListener;
use std::time::Instant;

use ledgerline_core::control::Peer;
use ledgerline_wire::node::{self, Identity, Purpose};

const HANDSHAKES: u32 = 1000;
const TILES: usize = 2000;

fn main() -> io::Result<()> {
    let listener = TcpListener::bind((std::env::args().nth(1).unwrap_or("127.0.0.1".into()), 0))?;
    let identity = Identity { secret: [1; 32], epoch: 0, node: 0, incarnation: 0 };
    let peer = Peer { node: 0, incarnation: 0, address: listener.local_addr()? };
    let reader = std::thread::spawn(move || {
        let accept = || node::accept(&identity, listener.accept()?.0);
        (0..HANDSHAKES).try_for_each(|_| accept().map(drop))?;
        let (mut stream, mut tile) = (accept()?.1, vec![0; 2 << 20]);
        (0..TILES).try_for_each(|_| stream.read_exact(&mut tile))
    });
    let began = Instant::now();
    (0..HANDSHAKES).try_for_each(|_| node::dial(&identity, peer, Purpose::Tiles).map(drop))?;
    println!("a handshake: {:?}", began.elapsed() / HANDSHAKES);
    let (mut stream, tile, began) = (node::dial(&identity, peer, Purpose::Tiles)?, vec![1; 2 << 20], Instant::now());
    (0..TILES).try_for_each(|_| stream.write_all(&tile))?;
    reader.join().expect("the reader doesn't panic")?;
    println!("one stream: {:.2} GB/s", (TILES * tile.len()) as f64 / 1e9 / began.elapsed().as_secs_f64());
    Ok(())
}
