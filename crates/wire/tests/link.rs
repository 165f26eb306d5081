//! Credentials and an agent's port, as honest and mistaken peers meet them.

use std::fs;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;

use ledgerline_wire::credentials::{Credentials, Role};
use ledgerline_wire::frame;
use ledgerline_wire::link::{self, Dialer, Service};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

fn ana() -> Role {
    Role::Modeler("ana".into())
}

/// Starts a server that tells each peer whom it takes it for.
async fn mirror(admin: &Credentials) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, machine) = (listener.local_addr().unwrap(), admin.issue(Role::Machine).unwrap());
    tokio::spawn(async move {
        link::serve(
            listener,
            &machine,
            |service, mut link| async move { link.send(&(service, link.peer().clone())).await },
        )
        .await
    });
    address
}

#[tokio::test]
async fn each_role_is_recognised_and_kept_to_its_services() {
    let admin = Credentials::new_cluster().unwrap();
    let address = mirror(&admin).await;
    for role in [Role::Machine, Role::Admin, ana()] {
        let dialer = Dialer::new(&admin.issue(role.clone()).unwrap()).unwrap();
        for service in [Service::Raft, Service::Agent, Service::Blobs, Service::Client, Service::Http] {
            let link = dialer.dial(address, service).await;
            if role != Role::Machine && matches!(service, Service::Raft | Service::Agent) {
                assert_eq!(link.err().unwrap().kind(), ErrorKind::PermissionDenied);
            } else {
                assert_eq!(link.unwrap().recv::<(Service, Role)>(100).await.unwrap(), (service, role.clone()));
            }
        }
    }
}

#[tokio::test]
async fn another_clusters_credentials_are_refused() {
    let address = mirror(&Credentials::new_cluster().unwrap()).await;
    let stranger = Dialer::new(&Credentials::new_cluster().unwrap()).unwrap();
    let error = stranger.dial(address, Service::Client).await.err().unwrap();
    assert_eq!(error.kind(), ErrorKind::PermissionDenied);
    assert!(error.to_string().contains("not a machine of the cluster"), "{error}");
}

#[tokio::test]
async fn junk_and_silent_connections_hold_nobody_up() {
    let admin = Credentials::new_cluster().unwrap();
    let address = mirror(&admin).await;
    let mut silent = Vec::new();
    for _ in 0..50 {
        silent.push(TcpStream::connect(address).await.unwrap());
    }
    let mut junk = TcpStream::connect(address).await.unwrap();
    junk.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert!(junk.read_to_end(&mut Vec::new()).await.unwrap_or(0) < 10, "at most a TLS alert comes back");
    Dialer::new(&admin).unwrap().dial(address, Service::Client).await.unwrap();
    tokio::time::pause();
    for mut socket in silent {
        assert_eq!(socket.read(&mut [0]).await.unwrap(), 0, "a silent connection is closed in the end");
    }
}

#[tokio::test]
async fn a_modeler_can_neither_issue_nor_serve() {
    let modeler = Credentials::new_cluster().unwrap().issue(ana()).unwrap();
    assert!(modeler.issue(Role::Machine).is_err());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    assert!(link::serve(listener, &modeler, |_, _| async { Ok(()) }).await.is_err());
}

#[tokio::test]
async fn the_async_reader_refuses_what_the_blocking_one_does() {
    let whole = frame::encode(&[7u8; 20]).unwrap();
    let (newer, oversized) = ([&[frame::VERSION + 1], &whole[1..]].concat(), frame::encode(&[7u8; 21]).unwrap());
    for bytes in [&whole[..], &whole[..3], &whole[..9], &newer, &oversized] {
        let read = frame::read_async::<[u8; 20]>(&mut { bytes }, 20).await.map_err(|error| error.kind());
        assert_eq!(read, frame::read(&mut { bytes }, 20).map_err(|error| error.kind()));
        assert_eq!(read.is_ok(), bytes == whole);
    }
}

#[test]
fn odd_names_are_refused() {
    let admin = Credentials::new_cluster().unwrap();
    for name in ["", "Admin", "machine", "../machine", "a b", "a\n", "-a", "é", &"a".repeat(65)] {
        assert!(admin.issue(Role::Modeler(name.into())).is_err(), "{name:?}");
    }
    assert!(admin.issue(Role::Modeler("ana.b-c_2@fennmoor".into())).is_ok());
}

#[test]
fn a_file_is_private_and_never_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("admin.pem");
    let admin = Credentials::new_cluster().unwrap();
    admin.save(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(Credentials::new_cluster().unwrap().save(&path).unwrap_err().kind(), ErrorKind::AlreadyExists);
    assert_eq!(Credentials::load(&path).unwrap().to_pem(), admin.to_pem());
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(Credentials::load(&path).unwrap_err().to_string().contains("chmod 600"));
}

#[test]
fn a_mailed_file_loads_and_a_cut_or_mixed_one_does_not() {
    let admin = Credentials::new_cluster().unwrap();
    let (modeler, machine) = (admin.issue(ana()).unwrap().to_pem(), admin.issue(Role::Machine).unwrap().to_pem());
    assert!(!modeler.contains("AUTHORITY") && !machine.contains("AUTHORITY"));
    assert_eq!(Credentials::from_pem(format!("\u{feff}{}", modeler.replace('\n', "\r\n"))).unwrap().role(), &ana());
    let key_at = |text: &str| text.find("-----BEGIN PRIVATE").unwrap();
    assert!(Credentials::from_pem(&modeler[..key_at(&modeler) + 60]).is_err());
    assert!(Credentials::from_pem([&machine[..key_at(&machine)], &modeler[key_at(&modeler)..]].concat()).is_err());
}

/// Two runs have a node of the same numbers. Their peers dial before either accepts.
#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_share_an_agents_port_get_their_own_connections() {
    use std::io::{Read, Write};

    use ledgerline_core::control::Peer;
    use ledgerline_wire::node::{self, Door, Identity, Listener, Purpose, Switchboard};

    const PEERS: u16 = 100;
    let machine = Credentials::new_cluster().unwrap().issue(Role::Machine).unwrap();
    let (port, nodes) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Switchboard::default());
    let (address, dialer) = (port.local_addr().unwrap(), Dialer::new(&machine).unwrap());
    let identity = |run: u8, node| Identity { secret: [run; 32], epoch: 1, node, incarnation: 0 };
    let added = [1, 2].map(|run| (run, nodes.add(identity(run, 0)).unwrap()));
    tokio::spawn(async move { link::serve_with_nodes(port, &machine, nodes, |_, _| async { Ok(()) }).await });
    let dial = move |run, node| {
        tokio::task::spawn_blocking(move || {
            let peer = Peer { node: 0, incarnation: 0, address };
            let mut answer = [0];
            node::dial(&identity(run, node), peer, Purpose::Tiles)?.read_exact(&mut answer).map(|()| answer[0])
        })
    };
    let dials = Vec::from_iter([1, 2].into_iter().flat_map(|run| (1..=PEERS).map(move |node| (run, dial(run, node)))));
    assert!(dial(3, 1).await.unwrap().is_err());
    dialer.dial(address, Service::Client).await.unwrap();
    for (run, (line, listener)) in added {
        std::thread::spawn(move || {
            let (_line, listener, mut door) = (line, Listener::from(listener), Door::default());
            for socket in (0..PEERS).map(|_| listener.accept().unwrap()) {
                let waiting = door.admit(&socket).unwrap();
                node::accept(&identity(run, 0), socket, waiting).unwrap().1.write_all(&[run]).unwrap();
            }
        });
    }
    for (run, dial) in dials {
        assert_eq!(dial.await.unwrap().unwrap(), run);
    }
}
