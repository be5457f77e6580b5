use epochfs_data_client::{DataError, Truncation};
use epochfs_protocol::Role;
use epochfs_protocol::storage::{Refusal, StoredFiles};
use epochfs_runtime::listen;
use epochfs_transport::{Authority, Endpoint, Router};
use epochfs_types::{ClusterId, Epoch, Generation, GroupIndex};
use tokio::task::JoinHandle;

use crate::servers::{LAYOUT, Servers, receive_next};

fn start_truncation(servers: &Servers, is_pending: bool) -> JoinHandle<Result<bool, DataError>> {
    let (client, truncation) =
        (servers.client.clone(), Truncation { layout: LAYOUT, generation: Generation(1), size: 7 });
    tokio::spawn(async move { client.truncate_stored_groups(vec![truncation], || async { is_pending }).await })
}

/// Answers the search at `epoch` as the complete primary `server_index`. The other servers abandon it.
async fn answer_search(servers: &mut Servers, server_index: u32, epoch: Epoch, file_mask: u128) {
    loop {
        let search = receive_next(&mut servers.searches).await;
        if (search.server_index, search.request.message.fence.epoch) == (server_index, epoch) {
            let copy = StoredFiles {
                group: GroupIndex(0),
                configuration_epoch: epoch,
                missing_versions: vec![],
                file_mask,
                further_masks: vec![],
            };
            return search.responder.send(&Ok(vec![copy]));
        }
    }
}

#[tokio::test]
async fn replaced_leader_does_not_truncate_what_its_search_has_found() {
    let mut servers = Servers::start().await;
    let truncation = start_truncation(&servers, false);
    answer_search(&mut servers, 0, Epoch(1), 1).await;
    tokio::select! {
        biased;
        _ = receive_next(&mut servers.truncations) => panic!("the group was truncated"),
        result = truncation => assert_eq!(result.unwrap(), Ok(false)),
    }
}

#[tokio::test]
async fn later_configuration_that_has_lost_the_file_is_not_truncated() {
    let mut servers = Servers::start().await;
    let truncation = start_truncation(&servers, true);
    answer_search(&mut servers, 0, Epoch(1), 1).await;
    let attempt = receive_next(&mut servers.truncations).await;
    let delta = servers.activate_members([3, 1, 2]);
    attempt.responder.send(&Err(Refusal::StaleEpoch { server_epoch: delta.epoch, delta: Some(delta) }));
    answer_search(&mut servers, 3, Epoch(2), 0).await;
    assert_eq!(truncation.await.unwrap(), Ok(true));
    assert!(servers.truncations.is_empty());
}

#[tokio::test]
async fn search_ignores_a_server_whose_address_leads_to_another_cluster() {
    let mut servers = Servers::start().await;
    let listener = listen("127.0.0.1:0").await.unwrap();
    servers.set_address(3, listener.get_local_address().unwrap());
    let credentials = Authority::generate(ClusterId(2)).unwrap().issue_credentials(Role::Server).unwrap();
    let _other_node =
        Endpoint::new(credentials, Default::default()).serve(listener, Router::default(), Default::default());
    let mut truncation = start_truncation(&servers, true);
    // The first search has no answer from the primary, so it waits for that of every other server.
    let answer_second_search = async {
        while receive_next(&mut servers.searches).await.server_index != 0 {}
        answer_search(&mut servers, 0, Epoch(1), 0).await;
    };
    tokio::select! {
        biased;
        () = answer_second_search => {}
        result = &mut truncation => panic!("the truncation has ended with {result:?}"),
    }
    // This abandons the other servers' pending searches.
    servers.searches.close();
    assert_eq!(truncation.await.unwrap(), Ok(true));
}
